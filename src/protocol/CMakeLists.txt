add_widecore_module(protocol widecore_base lz4)
