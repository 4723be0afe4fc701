add_widecore_test(raft widecore_raft)
