add_widecore_test(base widecore_base absl::hash)
