#pragma once

#include <deque>
#include <vector>

#include "runtime/core/core.h"
#include "runtime/simulation.h"
#include "runtime/simulation/simulated_file_driver.h"
#include "runtime/simulation/simulated_network_driver.h"

namespace widecore {

// Runs one core's loop iterations as simulation events.
class SimulatedBackend final : public Backend {
 public:
  SimulatedBackend(SimulatedMachine& machine, SimulatedProcess& process, CoreId id);

  Core& get_core() { return core_; }
  const SimulatedMachine& get_machine() const { return machine_; }

  MonotonicTime read_clock() override;
  WallTime read_wall_clock() override;
  Duration read_clock_slew() override;
  bool is_slice_expired(MonotonicTime deadline, bool is_preemptible) override;
  void handle_external_wakeup() override;
  void send_to_core(CoreId destination, ReadyTask task) override;
  Task<> run_auxiliary_job(absl::FunctionRef<void()> job) override;
  Task<> run_transfer_job(absl::FunctionRef<void()> job) override;
  // Simulated file operations share no thread, so no directory is isolated.
  Duration get_isolated_directory_wait() override { return {}; }
  void exit_process(int exit_status) override;
  FileDriver& get_file_driver() override;
  NetworkDriver& get_network_driver() override;

 private:
  void schedule_iteration(MonotonicTime time);
  void run_iteration();
  void charge_finished_tasks();

  SimulatedMachine& machine_;
  SimulatedProcess& process_;
  EventQueue& events_;
  Core core_;
  // The times of the pending iteration events, latest first.
  std::vector<MonotonicTime> iteration_times_;
  // An iteration delays the next one by `iteration_cost_`, also if its clock stood still.
  MonotonicTime busy_until_;
  Duration iteration_cost_{};
  uint64_t charged_task_count_ = 0;
  MonotonicTime last_message_arrival_;
};

// One run of a process. It is never freed, because abandoned tasks and objects refer to it.
class SimulatedProcess {
 public:
  SimulatedProcess(SimulatedMachine& machine, EventQueue& events, SimulatedNetwork& network,
                   SimulatedHost& host)
      : file_driver(machine, events), network_driver(network, host) {}

  SimulatedFileDriver file_driver;
  SimulatedNetworkDriver network_driver;
  std::deque<SimulatedBackend> cores;
  bool is_paused = false;
  std::optional<CoreId> paused_core;
};

}  // namespace widecore
