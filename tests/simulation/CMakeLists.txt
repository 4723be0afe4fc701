add_widecore_test(simulation widecore_simulation_framework)

add_test(NAME SimulationSeeds COMMAND widecore_simulation --seeds 1-100 --jobs 2 --require-coverage)
add_test(NAME SimulationReplay COMMAND widecore_simulation --seeds 101-120 --jobs 2 --verify-replay)
set_tests_properties(SimulationSeeds SimulationReplay PROPERTIES TIMEOUT 1800 PROCESSORS 2)
