add_widecore_test(topology widecore_server widecore_test_support)
target_sources(topology_test PRIVATE ../repair/repair_fixture.cc)
