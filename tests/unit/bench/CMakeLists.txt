add_widecore_test(bench widecore_cli)
