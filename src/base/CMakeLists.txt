add_widecore_module(base fmt::fmt isal absl::btree absl::inlined_vector absl::function_ref)
