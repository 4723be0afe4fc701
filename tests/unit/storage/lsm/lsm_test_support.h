#pragma once

#include <map>
#include <string>
#include <tuple>

#include "storage/lsm/lsm_tree.h"
#include "support/coroutine_test.h"

namespace widecore::storage {

inline constexpr TableId kTable{1};
inline constexpr const char* kDirectory = "/sstables";

struct OwnedKey {
  TableId table_id = kTable;
  Token token = 0;
  std::string bytes = "key";

  PartitionKey view() const { return {table_id, token, bytes}; }
  auto operator<=>(const OwnedKey&) const = default;
};

// Encoded partitions: one flush, or the model of a whole tree.
using PartitionMap = std::map<OwnedKey, std::string>;

void merge_into(PartitionMap& model, const OwnedKey& key, Bytes partition);
void merge_into(PartitionMap& model, const PartitionMap& batch);

// The key of user `index`, with a uniformly distributed token.
OwnedKey make_user_key(uint64_t index);
// Has `rows_per_group` rows of about 100 bytes in each group, numbered from `first_row`.
std::string make_partition(int group_count, int rows_per_group, int first_row = 0);
// Has one row of about 100 bytes.
std::string make_row(int group, int row, Timestamp timestamp);
// The users [0, user_count), each with make_partition(group_count, 1, row).
PartitionMap make_user_batch(int user_count, int group_count, int row = 0);
std::string make_prefix(std::initializer_list<int> components);
// Partitions of two tables, with equal tokens, all kinds of tombstones, and sizes up to 150 KB.
PartitionMap draw_batch(Random& random);
std::string draw_boundary(Random& random);

// Small files and budgets, so that little data exercises all kinds of compaction.
LsmOptions make_small_options();

// Adds partitions whole or as blocks, by a hash of their contents.
Task<Result<>> flush_batch(LsmTree& tree, const PartitionMap& batch, std::string checkpoint = "");
// Returns the encoded result of `command`.
Task<Result<std::string>> read_partition(LsmTree& tree, ReadCommand command);
Task<Result<std::string>> read_whole_partition(LsmTree& tree, const OwnedKey& key);
Task<Result<PartitionMap>> scan_table(LsmTree& tree, TableId table_id, TokenSpan span = {},
                                      LostSpanPolicy policy = LostSpanPolicy::fail);
// Compares scans and lookups with `model`. Errors: internal: they differ.
Task<Result<>> compare_with_model(LsmTree& tree, const PartitionMap& model);

// A tree on a simulated machine.
class LsmTest : public testing::Test {
 protected:
  explicit LsmTest(uint64_t seed = 1) : simulation_(seed) {}

  template <typename Function>
  auto run_task(Function function) {
    return simulation_.run_task(machine_, std::move(function));
  }
  // Cuts the power if a tree is open, and then opens it.
  Result<> restart_tree();
  // Adds `batch` to the tree and to the model.
  Result<> flush(const PartitionMap& batch);
  Result<> check_model();
  void wait_until_idle();
  double get_metric(std::string_view name);
  std::vector<std::string> list_sstable_paths();

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine();
  SimulatedDisk& disk_ = machine_.get_disk();
  LsmOptions options_ = make_small_options();
  std::function<SSTableFormat(TableId)> select_format_;  // If set, restart_tree() installs it.
  LsmTree* tree_ = nullptr;                              // Abandoned with its process.
  PartitionMap model_;
};

}  // namespace widecore::storage
