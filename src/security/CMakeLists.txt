find_package(OpenSSL REQUIRED)
add_widecore_module(security widecore_runtime argon2 OpenSSL::SSL)
