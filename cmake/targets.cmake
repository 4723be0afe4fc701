# Defines the static library widecore_<name> from every .cc file below the current directory.
# The remaining arguments are the libraries that it links.
function(add_widecore_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(widecore_${name} STATIC ${sources})
  target_include_directories(widecore_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(widecore_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest executable <name>_test from every .cc file in the current directory.
# The remaining arguments are the libraries that it links.
function(add_widecore_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # One process per test case. A simulated crash abandons a node's objects, so leaks are expected.
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES TIMEOUT 900 ENVIRONMENT ASAN_OPTIONS=detect_leaks=0)
endfunction()

include(GoogleTest)
