add_widecore_test(rpc widecore_rpc)
