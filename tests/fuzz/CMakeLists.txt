# Built by the `fuzz` preset, which instruments all libraries. scripts/fuzz.sh runs them. Other
# presets only compile the sources, which keeps them known to the linter.
add_library(fuzzer_support STATIC damaged_store.cc seed_corpus.cc)
target_link_libraries(fuzzer_support PUBLIC widecore_server widecore_test_support)
foreach(name frame statement log sstable internode)
  if(WIDECORE_FUZZ)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cc)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE fuzzer_support)
endforeach()
