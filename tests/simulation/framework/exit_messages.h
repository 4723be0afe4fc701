#pragma once

#include <string>

#include "runtime/simulation.h"

// The error that a node logs before it exits with EXIT_FAILURE.
namespace widecore::simulation {

// Replaces the log sink, so call it after constructing the Simulation.
void record_exit_messages();
// Returns the last such message of `machine`. It is empty if there is none.
std::string get_exit_message(const SimulatedMachine& machine);

}  // namespace widecore::simulation
