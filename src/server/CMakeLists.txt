find_package(nlohmann_json REQUIRED)
add_widecore_module(server widecore_backup widecore_cql widecore_convergence widecore_cluster widecore_storage
                    widecore_protocol widecore_security absl::strings http_parser nlohmann_json::nlohmann_json yaml-cpp)
