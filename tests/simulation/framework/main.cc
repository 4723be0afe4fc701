#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <map>

#include "simulation/framework/scenario.h"

// Runs seeds of the whole-cluster simulation in parallel. Each seed has a process of its own, which
// isolates failed assertions and frees the memory of crashed nodes.
namespace widecore::simulation {
namespace {

// Simulated code never blocks, so its CPU time shows a hang, whatever the machine's load.
#ifdef WIDECORE_SANITIZE
// This build is about ten times slower. The other build runs the same seeds with the lower limit.
constexpr itimerval kSeedCpuTimeout{.it_value = {.tv_sec = 600}};
#else
constexpr itimerval kSeedCpuTimeout{.it_value = {.tv_sec = 120}};
#endif
constexpr unsigned kBlockedSeedTimeoutSeconds = 900;  // As in a deadlock of a sanitizer.
constexpr int kViolationStatus = 3;

struct RunOptions {
  std::pair<uint64_t, uint64_t> seeds{1, 100};
  unsigned job_count = 1;
  uint64_t max_failure_count = 20;
  bool verifies_replay = false;
  bool requires_coverage = false;
  bool requires_reply_coverage = false;
  FaultSelection faults;
};

// In memory that the child processes share.
struct Totals {
  std::atomic<uint64_t> virtual_ms;
  std::atomic<uint64_t> fault_count;
  std::atomic<uint64_t> acknowledged_write_count;
  std::atomic<uint64_t> checked_read_count;
  std::atomic<uint64_t> failed_request_count;
  std::array<std::atomic<uint64_t>, kCoverageProbes.size()> coverage_counts;
  std::array<std::atomic<uint64_t>, kClientEventDescriptions.size()> client_event_counts;
};

int run_seed(uint64_t seed, const RunOptions& options, Totals& totals) {
  ScenarioOutcome outcome = run_scenario(seed, options.faults);
  if (options.verifies_replay &&
      run_scenario(seed, options.faults).trace_hash != outcome.trace_hash) {
    outcome.verdict = make_error(ErrorCode::internal, "a second execution has another trace hash");
  }
  totals.virtual_ms += outcome.virtual_time / 1ms;
  totals.fault_count += outcome.fault_count;
  totals.acknowledged_write_count += outcome.statistics.acknowledged_write_count;
  totals.checked_read_count += outcome.statistics.checked_read_count;
  totals.failed_request_count += outcome.statistics.failed_request_count;
  for (size_t index = 0; index < kCoverageProbes.size(); ++index) {
    totals.coverage_counts[index] += outcome.coverage_counts[index];
  }
  for (size_t index = 0; index < kClientEventDescriptions.size(); ++index) {
    totals.client_event_counts[index] += outcome.client_events.counts[index];
  }
  if (outcome.verdict) return 0;
  fmt::print("seed {} failed: {}\n  {}\n", seed, outcome.verdict.error().message, outcome.settings);
  return kViolationStatus;
}

pid_t start_seed_process(uint64_t seed, const RunOptions& options, Totals& totals) {
  std::fflush(stdout);
  const pid_t process = fork();
  WIDECORE_ASSERT(process >= 0, "fork: errno={}", errno);
  if (process > 0) return process;
  alarm(kBlockedSeedTimeoutSeconds);
  setitimer(ITIMER_PROF, &kSeedCpuTimeout, nullptr);
  const int status = run_seed(seed, options, totals);
  std::fflush(stdout);
  _exit(status);
}

int run_seeds(const RunOptions& options) {
  auto& totals = *new (mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Totals();
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t next_seed = options.seeds.first;
  uint64_t failure_count = 0;
  while (true) {
    while (running_seeds.size() < options.job_count && next_seed <= options.seeds.second &&
           failure_count < options.max_failure_count) {
      running_seeds[start_seed_process(next_seed, options, totals)] = next_seed;
      ++next_seed;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (status == 0) continue;
    ++failure_count;
    if (WIFSIGNALED(status)) {
      fmt::print("seed {} failed: {}\n", seed, strsignal(WTERMSIG(status)));
    } else if (WEXITSTATUS(status) != kViolationStatus) {
      fmt::print("seed {} failed: exit status {}\n", seed, WEXITSTATUS(status));
    }
  }
  fmt::print(
      "{} seeds, {} failed: {} virtual seconds, {} faults, {} acknowledged writes, {} checked "
      "reads, {} failed requests\n",
      next_seed - options.seeds.first, failure_count, totals.virtual_ms / 1000,
      totals.fault_count.load(), totals.acknowledged_write_count.load(),
      totals.checked_read_count.load(), totals.failed_request_count.load());
  bool lacks_coverage = false;
  std::vector<std::string> coverage;
  const auto add_count = [&](uint64_t count, std::string_view description, bool is_required) {
    coverage.push_back(fmt::format("{} {}", count, description));
    lacks_coverage |= is_required && count == 0;
  };
  for (size_t index = 0; index < kCoverageProbes.size(); ++index) {
    const CoverageProbe& probe = kCoverageProbes[index];
    const bool is_expected = options.faults.is_exact
                                 ? std::ranges::count(options.faults.kinds, probe.fault_kind) != 0
                                 : !probe.fault_kind;
    add_count(totals.coverage_counts[index], probe.description,
              options.requires_coverage && is_expected);
  }
  for (size_t index = 0; index < kClientEventDescriptions.size(); ++index) {
    add_count(totals.client_event_counts[index], kClientEventDescriptions[index],
              options.requires_reply_coverage);
  }
  fmt::print("{}\n", fmt::join(coverage, ", "));
  return failure_count == 0 && !lacks_coverage ? 0 : 1;
}

}  // namespace
}  // namespace widecore::simulation

int main(int argument_count, char** arguments) {
  using namespace widecore::simulation;
  RunOptions options;
  std::map<std::string, FaultKind> faults_by_name;
  for (const FaultKind kind : options.faults.kinds)
    faults_by_name.emplace(get_fault_name(kind), kind);
  std::vector<uint64_t> seeds;
  std::vector<std::string> excluded_faults;
  std::vector<std::string> exact_faults;

  CLI::App application("Runs the deterministic simulation of whole clusters.");
  application.add_option("--seeds", seeds, "One seed, or the range FIRST-LAST")
      ->delimiter('-')
      ->expected(1, 2);
  application.add_option("--jobs", options.job_count, "Parallel processes")
      ->check(CLI::PositiveNumber);
  application.add_option("--max-failures", options.max_failure_count,
                         "Stop after this many failures");
  application.add_flag("--verify-replay", options.verifies_replay,
                       "Run each seed twice and compare");
  application.add_flag("--require-coverage", options.requires_coverage,
                       "Fail if a counted event of the server never occurs");
  application.add_flag("--require-reply-coverage", options.requires_reply_coverage,
                       "Fail if a counted kind of reply never occurs");
  application.add_option("--without", excluded_faults, "Fault kinds to leave out")
      ->delimiter(',')
      ->check(CLI::IsMember(faults_by_name));
  bool has_counters = false;
  application.add_flag("--counters", has_counters, "Every seed uses counters");
  application.add_option("--only", exact_faults, "The fault kinds of every seed")
      ->delimiter(',')
      ->check(CLI::IsMember(faults_by_name));
  CLI11_PARSE(application, argument_count, arguments);

  if (!seeds.empty()) options.seeds = {seeds.front(), seeds.back()};
  if (!exact_faults.empty()) options.faults = {.kinds = {}, .is_exact = true};
  options.faults.has_counters = has_counters;
  for (const std::string& name : exact_faults)
    options.faults.kinds.push_back(faults_by_name.at(name));
  for (const std::string& name : excluded_faults)
    std::erase(options.faults.kinds, faults_by_name.at(name));
  return run_seeds(options);
}
