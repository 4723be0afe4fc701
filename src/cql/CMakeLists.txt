find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
add_widecore_module(cql widecore_cluster widecore_protocol widecore_convergence widecore_security absl::flat_hash_map
                    absl::strings absl::time nlohmann_json::nlohmann_json OpenSSL::Crypto)
# The replacement of the MD5 functions, the EVP interface, takes locks and reads files.
target_compile_definitions(widecore_cql PRIVATE OPENSSL_SUPPRESS_DEPRECATED)
