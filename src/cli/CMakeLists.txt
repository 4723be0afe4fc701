find_package(CLI11 REQUIRED)
add_widecore_module(cli widecore_server widecore_client CLI11::CLI11)

add_executable(widecore main.cc)
target_link_libraries(widecore PRIVATE widecore_cli)
