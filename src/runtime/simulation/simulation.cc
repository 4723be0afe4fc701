#include "runtime/simulation.h"

#include <cstdlib>

#include "base/logging.h"
#include "runtime/simulation/simulated_process.h"

namespace widecore {
namespace {

void print_log_message(LogLevel level, std::string message) {
  std::string origin;
  if (auto* backend =
          current_core ? dynamic_cast<SimulatedBackend*>(&current_core->get_backend()) : nullptr) {
    origin = fmt::format("{:.6f} {}/{} ", to_seconds(backend->read_clock() - kSimulationStartTime),
                         backend->get_machine().get_name(), get_core_id());
  }
  fmt::print(stderr, "{}{} {}\n", origin, get_log_level_name(level), message);
}

void configure_logging() {
  const char* const setting = std::getenv("WIDECORE_SIMULATION_LOG");
  if (setting == nullptr) return set_log_sink([](LogLevel, std::string) {});
  set_log_sink(print_log_message);
  for (const LogLevel level :
       {LogLevel::debug, LogLevel::info, LogLevel::warning, LogLevel::error}) {
    if (strcasecmp(setting, std::string(get_log_level_name(level)).c_str()) == 0) {
      set_min_log_level(level);
    }
  }
}

// Queues `task` on `core`, which need not be the current one.
DetachedTask start_on_core(Core& core, Task<> task) {
  struct Enqueue : std::suspend_always {
    Core& core;
    void await_suspend(std::coroutine_handle<> handle) const {
      core.schedule_task({handle, SchedulingClass::system});
    }
  };
  co_await Enqueue{{}, core};
  co_await task;
}

Task<> run_and_set_flag(Task<> task, bool& is_done) {
  co_await Task<>(std::move(task));
  is_done = true;
}

}  // namespace

SimulatedMachine::SimulatedMachine(Simulation& simulation, MachineOptions options)
    : simulation_(simulation),
      options_(std::move(options)),
      disk_(options_.disk, simulation.get_random()()) {}

SimulatedMachine::~SimulatedMachine() = default;

void SimulatedMachine::start_process(std::function<Task<>()> main_task) {
  WIDECORE_ASSERT(!is_running(), "{} already runs a process", get_name());
  SimulatedNetwork& network = *simulation_.network_;
  SimulatedHost& host = network.get_host(get_address());
  host.is_powered = true;
  network.resume_deliveries(host);
  process_ = new SimulatedProcess(*this, *simulation_.events_, network, host);
  for (CoreId core = 0; core < options_.core_count; ++core) {
    process_->cores.emplace_back(*this, *process_, core);
  }
  exit_status_.reset();
  main_task_ = std::move(main_task);
  if (main_task_) spawn_task(main_task_);
}

void SimulatedMachine::restart_process() {
  if (is_running()) cut_power();
  start_process(main_task_);
}

void SimulatedMachine::stop_process() {
  if (!is_running()) return;
  for (SimulatedBackend& backend : process_->cores) backend.get_core().stop();
  process_->file_driver.abandon_pending_writes();
  process_ = nullptr;
}

void SimulatedMachine::kill_process() {
  stop_process();
  simulation_.network_->close_host_sockets(simulation_.network_->get_host(get_address()));
}

void SimulatedMachine::cut_power() {
  simulation_.network_->get_host(get_address()).is_powered = false;
  kill_process();
  disk_.apply_power_loss();
  clear_shared_memory();
}

void SimulatedMachine::clear_shared_memory() { shared_memory_by_path_.clear(); }

void SimulatedMachine::pause_process() {
  if (is_running()) process_->is_paused = true;
}

void SimulatedMachine::pause_core(CoreId core) {
  if (is_running()) process_->paused_core = core;
}

void SimulatedMachine::resume_process() {
  if (!is_running()) return;
  process_->paused_core.reset();
  process_->is_paused = false;
  for (SimulatedBackend& backend : process_->cores) backend.handle_external_wakeup();
}

void SimulatedMachine::send_termination_signal() {
  if (is_running()) process_->cores.front().get_core().termination_signal.set();
}

void SimulatedMachine::spawn_task(std::function<Task<>()> task, CoreId core) {
  WIDECORE_ASSERT(is_running(), "{} runs no process", get_name());
  start_on_core(process_->cores.at(core).get_core(), invoke_as_task(std::move(task)));
}

Simulation::Simulation(uint64_t seed)
    : seed_(seed),
      events_(std::make_unique<EventQueue>(seed)),
      network_(std::make_unique<SimulatedNetwork>(*events_)) {
  configure_logging();
}

Simulation::~Simulation() {
  for (const auto& machine : machines_) machine->stop_process();
  for (const auto& machine : machines_) machine->kill_process();
}

SimulatedMachine& Simulation::add_machine(MachineOptions options) {
  const size_t number = machines_.size() + 1;
  if (options.name.empty()) options.name = fmt::format("machine{}", number);
  if (!options.address) options.address = make_ipv4_address(10, 0, number >> 8, number & 0xff);
  network_->add_host(options.name, *options.address);
  return *machines_.emplace_back(std::make_unique<SimulatedMachine>(*this, std::move(options)));
}

void Simulation::swap_addresses(SimulatedMachine& first, SimulatedMachine& second) {
  WIDECORE_ASSERT(!first.is_running() && !second.is_running());
  network_->swap_addresses(first.get_address(), second.get_address());
  std::swap(first.options_.address, second.options_.address);
}

void Simulation::swap_names(SimulatedMachine& first, SimulatedMachine& second) {
  std::swap(network_->get_host(first.get_address()).name,
            network_->get_host(second.get_address()).name);
  std::swap(first.options_.name, second.options_.name);
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulation::run_until(const std::function<bool()>& is_done, Duration timeout) {
  WIDECORE_ASSERT(current_core == nullptr, "a task cannot run the simulation");
  const MonotonicTime deadline = events_->get_time() + timeout;
  while (!is_done()) {
    if (!events_->run_next_event(deadline)) return is_done();
  }
  return true;
}

void Simulation::run_to_completion(SimulatedMachine& machine, Task<> task, Duration timeout) {
  if (!machine.is_running()) machine.start_process();
  Core& core = machine.process_->cores.front().get_core();
  bool is_done = false;
  start_on_core(core, run_and_set_flag(std::move(task), is_done));
  run_until([&] { return is_done || core.is_stopped(); }, timeout);
  WIDECORE_ASSERT(is_done, "run_task on {} with seed={}: {}", machine.get_name(), seed_,
                  core.is_stopped() ? "the process ended" : "the task did not end before timeout");
}

void Simulation::set_network_options(const NetworkOptions& options) { network_->options = options; }

void Simulation::block_link(const SimulatedMachine& source, const SimulatedMachine& destination) {
  network_->get_host(destination.get_address()).incoming_links[source.get_address()].is_blocked =
      true;
}

void Simulation::unblock_link(const SimulatedMachine& source, const SimulatedMachine& destination) {
  SimulatedHost& host = network_->get_host(destination.get_address());
  host.incoming_links[source.get_address()].is_blocked = false;
  network_->resume_deliveries(host);
}

void Simulation::partition_machines(const SimulatedMachine& first, const SimulatedMachine& second) {
  block_link(first, second);
  block_link(second, first);
}

void Simulation::isolate_machine(const SimulatedMachine& machine) {
  for (const auto& other : machines_) {
    if (other.get() != &machine) partition_machines(machine, *other);
  }
}

void Simulation::set_link_delay(const SimulatedMachine& source, const SimulatedMachine& destination,
                                Duration delay) {
  network_->get_host(destination.get_address()).incoming_links[source.get_address()].delay = delay;
}

void Simulation::set_link_queue_delay(const SimulatedMachine& source,
                                      const SimulatedMachine& destination, Duration delay) {
  auto& links = network_->get_host(destination.get_address()).incoming_links;
  links[source.get_address()].queue_delay = delay;
}

void Simulation::set_send_bandwidth(const SimulatedMachine& machine, double bytes_per_second) {
  network_->get_host(machine.get_address()).send_queue.bytes_per_second = bytes_per_second;
}

void Simulation::set_send_packet_rate(const SimulatedMachine& machine, double packets_per_second) {
  network_->get_host(machine.get_address()).send_queue.packets_per_second = packets_per_second;
}

uint64_t Simulation::get_sent_packet_count(const SimulatedMachine& machine) const {
  return network_->get_host(machine.get_address()).send_queue.packet_count;
}

void Simulation::heal_network() { network_->heal_links(); }

void Simulation::reset_connections(const SimulatedMachine& first, const SimulatedMachine& second) {
  network_->reset_connections(network_->get_host(first.get_address()),
                              network_->get_host(second.get_address()));
}

Duration Simulation::get_elapsed_time() const { return events_->get_time() - kSimulationStartTime; }
Random& Simulation::get_random() { return events_->get_random(); }
uint64_t Simulation::get_trace_hash() const { return events_->get_trace_hash(); }

}  // namespace widecore
