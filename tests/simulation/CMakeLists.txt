add_widecore_test(simulation widecore_simulation_framework)

add_test(NAME SimulationSeeds COMMAND widecore_simulation --seeds 1-100 --jobs 2 --require-coverage)
add_test(NAME SimulationReplay COMMAND widecore_simulation --seeds 101-120 --jobs 2 --verify-replay)
add_test(NAME SimulationRefusals
         COMMAND widecore_simulation --seeds 1-30 --jobs 2 --require-reply-coverage
                 --only table_change,write_overload,batch_outage,disk_exhaustion)
# COST starts them first. Otherwise they wait for two free slots until all other tests have ended.
set_tests_properties(SimulationSeeds SimulationReplay SimulationRefusals
                     PROPERTIES TIMEOUT 1800 PROCESSORS 2 COST 1000)
