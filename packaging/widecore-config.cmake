# Provides the target widecore::client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(fmt)
find_dependency(OpenSSL)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/widecore_targets.cmake)

target_compile_features(widecore::base INTERFACE cxx_std_23)
# The optimized libraries hold LLVM bitcode.
target_link_options(widecore::base INTERFACE -fuse-ld=lld-19)
