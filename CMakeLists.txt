cmake_minimum_required(VERSION 3.25)
project(widecore VERSION 0.5.0 LANGUAGES CXX)

option(WIDECORE_BUILD_TESTS "Build the unit and simulation tests" ON)
option(WIDECORE_SANITIZE "Use the system allocator, for AddressSanitizer" OFF)
option(WIDECORE_FUZZ "Build the fuzzers, which need the flags of the fuzz preset" OFF)
set(WIDECORE_PROFILE "" CACHE FILEPATH "Optimize with this output of scripts/train_profile.sh")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers -Wno-deprecated-builtins)
add_link_options(-fuse-ld=lld-19 -Wl,--thinlto-cache-dir=${CMAKE_BINARY_DIR}/lto-cache)
add_compile_definitions(WIDECORE_VERSION="${PROJECT_VERSION}"
                        $<$<BOOL:${WIDECORE_SANITIZE}>:WIDECORE_SANITIZE>)
if(WIDECORE_PROFILE)
  # The copy's name is on the compiler's command line, so a new profile rebuilds every file.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${WIDECORE_PROFILE})
  file(MD5 ${WIDECORE_PROFILE} profile_hash)
  set(profile ${CMAKE_BINARY_DIR}/${profile_hash}.profdata)
  file(COPY_FILE ${WIDECORE_PROFILE} ${profile} ONLY_IF_DIFFERENT)
  # Code that the training never ran, such as failure handling, is still optimized for speed.
  add_compile_options(-fprofile-use=${profile} -Wno-backend-plugin "SHELL:-mllvm -pgso=false")
  add_link_options(-Wl,-mllvm,-pgso=false)
endif()

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(Threads REQUIRED)
include(cmake/targets.cmake)

if(WIDECORE_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

file(GLOB module_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(WIDECORE_BUILD_TESTS)
  file(GLOB_RECURSE test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS module_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

include(cmake/packaging.cmake)
add_subdirectory(examples)
