#include "unit/storage/lsm/lsm_test_support.h"

#include "base/checksum.h"
#include "model/merge.h"
#include "model/result_builder.h"

namespace widecore::storage {
namespace {

constexpr int kGroupCount = 12;
constexpr int kRowsPerGroup = 400;
constexpr uint32_t kNoByteLimit = std::numeric_limits<uint32_t>::max();

void append_value_row(EntryWriter& writer, int group, int row, Timestamp timestamp, Bytes value) {
  Cell cell{.column_id = 1, .liveness = {timestamp}, .value = value};
  writer.append_row(make_prefix({group, row}) + kRowSuffix, {timestamp}, {&cell, 1});
}

std::string draw_mutation(Random& random) {
  const Timestamp timestamp = random.draw_between(1, 1000);
  const Tombstone tombstone{timestamp / 2, 1};
  const std::string value(random.draw_bool(0.01) ? 20_KiB : random.draw_below(100),
                          static_cast<char>(random()));
  std::vector<Cell> static_cells;
  if (random.draw_bool(0.05)) static_cells.push_back({.liveness = {timestamp}, .value = value});
  ByteBuffer output;
  append_header(output, random.draw_bool(0.02) ? tombstone : Tombstone(), static_cells);
  EntryWriter writer(output);
  if (random.draw_bool(0.15)) {
    writer.append_range_tombstone({draw_boundary(random), draw_boundary(random)}, tombstone);
  } else {
    constexpr int kRowCounts[] = {0, 1, 1, 1, 2, 3, 5, 10, 30, 100, 100, 1200};
    const int row_count = value.size() > 100 ? 2 : kRowCounts[random.draw_below(12)];
    const int max_stride = kGroupCount * kRowsPerGroup / (row_count + 1);
    for (int index = 0, row = 0; index < row_count; ++index) {
      row += random.draw_between(1, max_stride);
      append_value_row(writer, row / kRowsPerGroup, row % kRowsPerGroup, timestamp, value);
    }
  }
  writer.finish();
  return std::string(output.view());
}

Task<Result<std::string>> apply_command(PartitionReader& reader, const ReadCommand& command) {
  ReadResult result;
  ResultBuilder builder(command, reader.get_header(), result);
  while (!builder.is_finished()) {
    CO_ASSIGN_OR_RETURN(const MergedBlock block,
                        co_await reader.read_block(builder.get_needed_range()));
    builder.consume_block(block.entries, block.range);
  }
  co_return std::string(result.partition.view());
}

}  // namespace

void merge_into(PartitionMap& model, const OwnedKey& key, Bytes partition) {
  const Bytes versions[] = {model[key], partition};
  ByteBuffer merged;
  merge_partitions(versions, merged);
  model[key] = merged.view();
  if (parse_partition(merged).is_empty()) model.erase(key);
}

void merge_into(PartitionMap& model, const PartitionMap& batch) {
  for (const auto& [key, partition] : batch) merge_into(model, key, partition);
}

OwnedKey make_user_key(uint64_t index) {
  return {.token = static_cast<Token>(mix_bits(index + 1)), .bytes = fmt::format("{:08}", index)};
}

std::string make_prefix(std::initializer_list<int> components) {
  ByteBuffer prefix;
  for (const int component : components) {
    char value[sizeof(int)];
    store_big_endian(value, component);
    append_fixed_component(prefix, {value, sizeof(value)}, false);
  }
  return std::string(prefix.view());
}

std::string make_partition(int group_count, int rows_per_group, int first_row) {
  const std::string value(72, 'v');
  ByteBuffer output;
  append_header(output);
  EntryWriter writer(output);
  for (int group = 0; group < group_count; ++group) {
    for (int row = 0; row < rows_per_group; ++row) {
      append_value_row(writer, group, first_row + row, 1, value);
    }
  }
  writer.finish();
  return std::string(output.view());
}

std::string make_row(int group, int row, Timestamp timestamp) {
  ByteBuffer output;
  append_header(output);
  EntryWriter writer(output);
  append_value_row(writer, group, row, timestamp, std::string(72, 'w'));
  writer.finish();
  return std::string(output.view());
}

PartitionMap make_user_batch(int user_count, int group_count, int row) {
  const std::string partition = make_partition(group_count, 1, row);
  PartitionMap batch;
  for (int user = 0; user < user_count; ++user) batch[make_user_key(user)] = partition;
  return batch;
}

std::string draw_boundary(Random& random) {
  const int group = random.draw_below(kGroupCount);
  const int row = random.draw_below(kRowsPerGroup);
  const std::string prefix = random.draw_bool(0.1)   ? ""
                             : random.draw_bool(0.4) ? make_prefix({group})
                                                     : make_prefix({group, row});
  return random.draw_bool(0.5) ? prefix : prefix + kAfterSuffix;
}

PartitionMap draw_batch(Random& random) {
  PartitionMap batch;
  for (int64_t count = random.draw_between(0, 16); count > 0; --count) {
    // Few users get most writes, and both ends of the token range are used.
    const uint64_t user = random.draw_below(1 + random.draw_below(1 + random.draw_below(200)));
    OwnedKey key = make_user_key(user);
    key.token = user == 4 ? kMinToken + 1 : user == 5 ? kMaxToken : make_user_key(user / 3).token;
    key.table_id = random.draw_bool(0.8) ? kTable : kTable + 1;
    merge_into(batch, key, draw_mutation(random));
  }
  return batch;
}

LsmOptions make_small_options() {
  return {.directory = kDirectory, .resident_budget_bytes = 1_MiB, .min_file_size = 128_KiB};
}

Task<Result<>> flush_batch(LsmTree& tree, const PartitionMap& batch, std::string checkpoint) {
  co_await tree.wait_for_capacity();
  RunWriter writer(tree, 64_KiB);
  for (const auto& [key, partition] : batch) {
    const uint64_t hash = compute_hash(partition);
    if (hash % 2 == 0) {
      writer.add_partition(key.view(), partition);
    } else {
      const PartitionView view = parse_partition(partition);
      writer.begin_partition(key.view(), view.header);
      split_block(view.entries, {}, 256 << hash / 2 % 7,
                  [&](PositionRange range, Bytes block) { writer.add_block(block, range); });
      writer.end_partition();
    }
    if (writer.is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer.write_buffered());
  }
  co_return co_await writer.commit_runs(std::move(checkpoint));
}

Task<Result<std::string>> read_partition(LsmTree& tree, ReadCommand command) {
  tree.record_lookup(command.key);
  PartitionReader reader;
  CO_RETURN_IF_ERROR(co_await reader.open_partition(tree.get_snapshot(command.key.table_id),
                                                    command.key, command.slice));
  co_return co_await apply_command(reader, command);
}

Task<Result<std::string>> read_whole_partition(LsmTree& tree, const OwnedKey& key) {
  return read_partition(tree, {.key = key.view(), .byte_limit = kNoByteLimit});
}

Task<Result<PartitionMap>> scan_table(LsmTree& tree, TableId table_id, TokenSpan span,
                                      LostSpanPolicy policy) {
  PartitionMap partitions;
  TableScanner scanner(tree.get_snapshot(table_id), span, {}, policy);
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool has_partition, co_await scanner.advance_partition());
    if (!has_partition) co_return partitions;
    const PartitionKey& key = scanner.get_key();
    if (!partitions.empty() && key <= partitions.rbegin()->first.view()) {
      co_return make_error(ErrorCode::internal, "token {} is out of order", key.token);
    }
    CO_ASSIGN_OR_RETURN((partitions[{key.table_id, key.token, std::string(key.bytes)}]),
                        co_await apply_command(scanner.get_reader(), {.byte_limit = kNoByteLimit}));
  }
}

Task<Result<>> compare_with_model(LsmTree& tree, const PartitionMap& model) {
  PartitionMap scanned;
  for (const TableId table_id : {kTable, kTable + 1}) {
    CO_ASSIGN_OR_RETURN(PartitionMap partitions, co_await scan_table(tree, table_id));
    scanned.merge(partitions);
  }
  if (scanned != model) {
    co_return make_error(ErrorCode::internal, "{} scanned partitions differ from {} expected",
                         scanned.size(), model.size());
  }
  for (const auto& [key, expected] : model) {
    CO_ASSIGN_OR_RETURN(const std::string actual, co_await read_whole_partition(tree, key));
    if (actual != expected) {
      co_return make_error(ErrorCode::internal, "lookup of key {} differs", key.bytes);
    }
  }
  co_return {};
}

Result<> LsmTest::restart_tree() {
  if (machine_.is_running()) machine_.cut_power();
  ASSIGN_OR_RETURN(auto tree, run_task([&] { return LsmTree::open_tree(options_); }));
  tree_ = tree.release();
  if (select_format_) tree_->get_context().select_format = select_format_;
  return {};
}

Result<> LsmTest::flush(const PartitionMap& batch) {
  RETURN_IF_ERROR(run_task([&] { return flush_batch(*tree_, batch); }));
  merge_into(model_, batch);
  return {};
}

Result<> LsmTest::check_model() {
  return run_task([&] { return compare_with_model(*tree_, model_); });
}

void LsmTest::wait_until_idle() {
  run_task([&] { return tree_->wait_until_idle(); });
}

double LsmTest::get_metric(std::string_view name) {
  return run_task([&] { return get_metric_value(name); });
}

std::vector<std::string> LsmTest::list_sstable_paths() {
  std::vector<std::string> paths = disk_.list_files(kDirectory);
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sst"); });
  return paths;
}

}  // namespace widecore::storage
