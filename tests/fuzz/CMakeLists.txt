# Built by the `fuzz` preset, which instruments all libraries. scripts/fuzz.sh runs them.
if(WIDECORE_FUZZ)
  foreach(name frame statement)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_libraries(${name}_fuzzer PRIVATE widecore_cql)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endforeach()
else()
  # Keeps the sources compiling, and known to the linter.
  add_library(fuzzer_objects OBJECT frame_fuzzer.cc statement_fuzzer.cc)
  target_link_libraries(fuzzer_objects PRIVATE widecore_cql)
endif()
