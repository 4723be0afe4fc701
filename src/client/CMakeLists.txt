add_widecore_module(client widecore_protocol widecore_model widecore_runtime widecore_security absl::strings
                    absl::flat_hash_map)
