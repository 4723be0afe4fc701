#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulation/framework/selection.h"
#include "simulation/framework/settings.h"

// Random CQL statements on the test table, with their meaning for the history.
namespace widecore::simulation {

inline constexpr std::string_view kKeyspace = "simulation";
inline constexpr std::string_view kTable = "cells";

struct Statement {
  std::string text;
  std::vector<std::string> values;  // In CQL wire form.
  std::string description;          // The text with its values.
};

struct WriteStatement {
  Statement statement;
  Write write;  // With its partition, cells and TTL.
};

// It selects partition, group_key, item_key, static_value, value0, value1.
struct ReadStatement {
  Statement statement;
  std::optional<int> partition;          // Nothing for a scan of the table, and for an IN relation.
  std::vector<int> listed_partitions{};  // Those of an IN relation. Some may not exist.
  Selection selection;
  int page_size = 100;
};

std::vector<std::string> list_schema_statements(const Settings& settings);
WriteStatement draw_write_statement(Random& random, const Settings& settings, int partition,
                                    WriteId id);
// A batch of four values, in the first and the last group and in two random rows.
WriteStatement draw_wide_batch(Random& random, const Settings& settings, int partition, WriteId id);
ReadStatement draw_read_statement(Random& random, const Settings& settings, int partition);
ReadStatement make_partition_read(const Settings& settings, int partition);

std::string encode_integer(int32_t number);
// A value names its write, and all of its bytes follow from that name.
std::string encode_value(const Settings& settings, WriteId id);
// Errors: internal: no write has this value.
Result<WriteId> decode_value(const Settings& settings, Bytes value);

}  // namespace widecore::simulation
