add_widecore_module(storage widecore_runtime widecore_model absl::btree absl::flat_hash_map lz4 zstd)
