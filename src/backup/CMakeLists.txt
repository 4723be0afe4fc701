find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)
add_widecore_module(backup widecore_cql widecore_convergence absl::strings CURL::libcurl lz4
                    OpenSSL::Crypto pugixml::pugixml)
