add_widecore_module(backup widecore_cql widecore_convergence absl::strings)
