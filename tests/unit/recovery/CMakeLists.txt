add_widecore_test(recovery widecore_server widecore_test_support)
target_sources(recovery_test PRIVATE ../repair/repair_fixture.cc)
