#include "simulation/framework/exit_messages.h"

#include <cstdlib>
#include <map>

#include "base/logging.h"
#include "runtime/simulation/simulated_process.h"

namespace widecore::simulation {
namespace {

std::map<const SimulatedMachine*, std::string> exit_messages;
bool is_log_printed = false;

void handle_log_message(LogLevel level, std::string message) {
  if (level != LogLevel::error && !is_log_printed) return;
  auto* backend =
      current_core ? dynamic_cast<SimulatedBackend*>(&current_core->get_backend()) : nullptr;
  if (is_log_printed) {
    if (backend != nullptr) {
      fmt::print(stderr, "{:.6f} {}/{} ", to_seconds(backend->read_clock() - kSimulationStartTime),
                 backend->get_machine().get_name(), get_core_id());
    }
    fmt::print(stderr, "{} {}\n", get_log_level_name(level), message);
  }
  if (backend != nullptr &&
      (message.starts_with("cannot start: ") || message.starts_with("stopping: "))) {
    exit_messages[&backend->get_machine()] = std::move(message);
  }
}

}  // namespace

void record_exit_messages() {
  exit_messages.clear();
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  is_log_printed = std::getenv("WIDECORE_SIMULATION_LOG") != nullptr;
  set_log_sink(handle_log_message);
}

std::string get_exit_message(const SimulatedMachine& machine) { return exit_messages[&machine]; }

}  // namespace widecore::simulation
