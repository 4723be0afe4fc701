#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/assert.h"
#include "base/bytes.h"
#include "runtime/clock.h"
#include "runtime/cross_core.h"
#include "runtime/simulation/simulated_disk.h"
#include "runtime/socket_address.h"

// Runs any number of machines deterministically on the calling thread, in virtual time. The same
// seed and the same calls give the same execution. The run_ functions are called from outside;
// faults may be injected from outside or from a task on any machine. The objects of a process are
// abandoned, never freed, so a driver of many seeds runs batches of them in child processes.
//
// Log messages are printed, with virtual time, machine and core, only if the environment variable
// WIDECORE_SIMULATION_LOG is set to debug, info, warning or error.
namespace widecore {

class EventQueue;
class SimulatedNetwork;
class SimulatedProcess;
class Simulation;

// The monotonic time of all machines at the start. It is far from zero, so that a
// default-constructed MonotonicTime lies in the past, as in production.
inline constexpr MonotonicTime kSimulationStartTime{1h};
// What a wall clock without skew shows at that time.
inline constexpr WallTime kSimulationWallStartTime{std::chrono::seconds(1'800'000'000)};

struct MachineOptions {
  // The default is "machine<N>". resolve_address() resolves it.
  std::string name;
  // The default is 10.0.0.<N>, for the Nth machine, counted from 1.
  std::optional<IpAddress> address;
  uint32_t core_count = 1;
  size_t memory_bytes_per_core = 64_MiB;
  DiskOptions disk;
  // The virtual CPU time of a task. A send costs twice as much, and a yield check a quarter. With 0
  // the clock stands still while a core runs, so its load reads as 0.
  Duration task_cost{};
};

// A machine with one disk, one IP address and at most one process.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulation& simulation, MachineOptions options);
  ~SimulatedMachine();

  const std::string& get_name() const { return options_.name; }
  const IpAddress& get_address() const { return *options_.address; }
  const MachineOptions& get_options() const { return options_; }
  SimulatedDisk& get_disk() { return disk_; }

  // Starts a process, which must not be running, and runs `main_task`, if given, on its core 0.
  // The process outlives `main_task`.
  void start_process(std::function<Task<>()> main_task = {});
  // Cuts the power if the process is running, then starts it with the last `main_task`.
  void restart_process();
  // SIGKILL: abandons all tasks and resets the connections. Completed writes stay unsynced on disk.
  void kill_process();
  // Abandons all tasks, and drops, reorders and tears what was not synced. Peers notice nothing
  // until the machine starts again.
  void cut_power();
  // Deletes the files of map_shared_memory(), as a reboot or cut_power() does.
  void clear_shared_memory();
  // SIGSTOP and SIGCONT. The kernel still accepts connections and buffers input.
  void pause_process();
  void resume_process();
  // Stops the thread of `core` until resume_process().
  void pause_core(CoreId core);
  // Completes wait_for_termination_signal().
  void send_termination_signal();

  bool is_running() const { return process_ != nullptr; }
  // The argument of exit_process(), if that ended the last process.
  std::optional<int> get_exit_status() const { return exit_status_; }
  // Applies from the next start.
  void set_core_count(uint32_t core_count) { options_.core_count = core_count; }
  // Changes read_machine_fingerprint(), as if another machine had this one's disk and address.
  void replace_hardware() {
    machine_id_ += '+';
    clear_shared_memory();
  }
  // Offsets get_wall_time() on this machine.
  void set_clock_skew(Duration skew) { clock_skew_ = skew; }
  // Sets get_clock_slew() on this machine. It moves no clock.
  void set_clock_slew(Duration slew) { clock_slew_ = slew; }

  // Spawns `task` on `core` of the running process. A crash abandons it.
  void spawn_task(std::function<Task<>()> task, CoreId core = 0);

 private:
  friend class SimulatedBackend;
  friend class SimulatedFileDriver;
  friend class Simulation;
  void stop_process();

  Simulation& simulation_;
  MachineOptions options_;
  SimulatedDisk disk_;
  std::string machine_id_ = options_.name;
  std::map<std::string, std::shared_ptr<void>> shared_memory_by_path_;
  std::function<Task<>()> main_task_;
  SimulatedProcess* process_ = nullptr;
  std::optional<int> exit_status_;
  Duration clock_skew_{};
  Duration clock_slew_{};
};

// One-way latency is uniform between the bounds. With `spike_probability`, a segment takes up to
// `max_spike` longer.
struct NetworkOptions {
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  double spike_probability = 0;
  Duration max_spike = 50ms;
  Duration name_resolution_latency = 200us;
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  ~Simulation();

  // The machine has no process yet. The reference is valid as long as the simulation.
  SimulatedMachine& add_machine(MachineOptions options = {});

  // Neither machine may run a process. Names, blocks and link delays stay with their machines.
  void swap_addresses(SimulatedMachine& first, SimulatedMachine& second);
  void swap_names(SimulatedMachine& first, SimulatedMachine& second);

  void run_for(Duration duration);
  // Tests `is_done` after every event. Returns false if `timeout` of virtual time expires first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  // Calls `function`, which returns T or Task<T>, on core 0 of `machine`, starting an empty process
  // if none is running, and runs until it ends. Aborts if `timeout` of virtual time expires first.
  template <typename Function>
  AwaitedResult<Function> run_task(SimulatedMachine& machine, Function function,
                                   Duration timeout = 1h) {
    if constexpr (std::is_void_v<AwaitedResult<Function>>) {
      run_to_completion(machine, invoke_as_task(std::move(function)), timeout);
    } else {
      std::optional<AwaitedResult<Function>> result;
      run_task(
          machine,
          [&]() -> Task<> { result.emplace(co_await invoke_as_task(std::move(function))); },
          timeout);
      return std::move(*result);
    }
  }

  void set_network_options(const NetworkOptions& options);
  // Holds back what `source` sends to `destination`. As with TCP retransmission, it arrives after
  // healing if the connection is still open.
  void block_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  void unblock_link(const SimulatedMachine& source, const SimulatedMachine& destination);
  // Blocks both directions.
  void partition_machines(const SimulatedMachine& first, const SimulatedMachine& second);
  // Partitions `machine` from all other existing machines.
  void isolate_machine(const SimulatedMachine& machine);
  // Adds `delay` to the latency from `source` to `destination`.
  void set_link_delay(const SimulatedMachine& source, const SimulatedMachine& destination,
                      Duration delay);
  // The same, but a connection's minimum round trip omits it, as for a queue of other traffic.
  void set_link_queue_delay(const SimulatedMachine& source, const SimulatedMachine& destination,
                            Duration delay);
  // All that `machine` sends then shares one FIFO queue of this rate, which drops nothing. The
  // default of 0 is unlimited.
  void set_send_bandwidth(const SimulatedMachine& machine, double bytes_per_second);
  // Limits the same queue by its packets. A send of more than 1,448 bytes counts as several.
  void set_send_packet_rate(const SimulatedMachine& machine, double packets_per_second);
  // It includes no acknowledgements of TCP.
  uint64_t get_sent_packet_count(const SimulatedMachine& machine) const;
  // Removes all blocks and link delays.
  void heal_network();
  // Resets the connections between the two machines; data in flight is lost.
  void reset_connections(const SimulatedMachine& first, const SimulatedMachine& second);

  uint64_t get_seed() const { return seed_; }
  // Virtual time since construction.
  Duration get_elapsed_time() const;
  // A generator for the test's own decisions.
  Random& get_random();
  // Covers the time and order of all events, and all bytes sent or written. Two executions of one
  // seed must have equal hashes.
  uint64_t get_trace_hash() const;

 private:
  friend class SimulatedBackend;
  friend class SimulatedMachine;
  void run_to_completion(SimulatedMachine& machine, Task<> task, Duration timeout);

  const uint64_t seed_;
  std::unique_ptr<EventQueue> events_;
  std::unique_ptr<SimulatedNetwork> network_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
};

}  // namespace widecore
