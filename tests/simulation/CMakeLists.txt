add_widecore_test(simulation widecore_simulation_framework)

# With two jobs, this test would outlast all others on a large machine.
cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR job_count "${core_count} / 5 + 2")
add_test(NAME SimulationSeeds
         COMMAND widecore_simulation --seeds 1-100 --jobs ${job_count} --require-coverage)
add_test(NAME SimulationReplay COMMAND widecore_simulation --seeds 101-120 --jobs 2 --verify-replay)
add_test(NAME SimulationRefusals
         COMMAND widecore_simulation --seeds 1-30 --jobs 2 --require-reply-coverage
                 --only table_change,write_overload,batch_outage,disk_exhaustion)
add_test(NAME SimulationLargePartitions
         COMMAND widecore_simulation --seeds 1-16 --jobs 2 --require-coverage
                 --only large_partition_copy)
add_test(NAME SimulationAliases COMMAND widecore_simulation --seeds 1-30 --jobs 2 --only alias_refresh)
# COST starts them first. Otherwise they wait for two free slots until all other tests have ended.
set_tests_properties(SimulationSeeds SimulationReplay SimulationRefusals SimulationLargePartitions
                     SimulationAliases PROPERTIES TIMEOUT 1800 PROCESSORS 2 COST 1000)
set_tests_properties(SimulationSeeds PROPERTIES PROCESSORS ${job_count})
