#include "simulation/framework/statements.h"

#include <algorithm>

#include "base/encoding.h"

namespace widecore::simulation {
namespace {

void append_text(Statement& statement, std::string_view text) {
  statement.text += text;
  statement.description += text;
}

// Appends `prefix` and a bind marker.
void append_value(Statement& statement, std::string_view prefix, std::string value,
                  std::string_view description) {
  append_text(statement, prefix);
  statement.text += '?';
  statement.description += description;
  statement.values.push_back(std::move(value));
}

void append_integer(Statement& statement, std::string_view prefix, int32_t number) {
  append_value(statement, prefix, encode_integer(number), std::to_string(number));
}

// Draws a random inclusive interval of 0 to `count` - 1, and appends restrictions that select it.
std::pair<int, int> append_interval(Statement& statement, Random& random, std::string_view column,
                                    int count) {
  const int first = random.draw_below(count);
  const int last = random.draw_between(first, count - 1);
  const bool has_lower_bound = first > 0 || last == count - 1;
  if (has_lower_bound) {
    const bool is_inclusive = random.draw_bool(0.5);
    append_integer(statement, fmt::format(" AND {} {} ", column, is_inclusive ? ">=" : ">"),
                   is_inclusive ? first : first - 1);
  }
  if (last < count - 1) {
    const bool is_inclusive = random.draw_bool(0.5);
    append_integer(statement, fmt::format(" AND {} {} ", column, is_inclusive ? "<=" : "<"),
                   is_inclusive ? last : last + 1);
  }
  return {first, last};
}

enum class RangeShape : uint8_t { partition, groups, group, items, row };

RowRange append_clustering_restrictions(Statement& statement, Random& random, RangeShape shape) {
  RowRange range{.is_restricted = shape != RangeShape::partition};
  if (shape == RangeShape::groups) {
    std::tie(range.first.group, range.last.group) =
        append_interval(statement, random, "group_key", kGroupCount);
  } else if (shape > RangeShape::groups) {
    range.first.group = range.last.group = random.draw_below(kGroupCount);
    append_integer(statement, " AND group_key = ", range.first.group);
  }
  if (shape == RangeShape::items) {
    std::tie(range.first.item, range.last.item) =
        append_interval(statement, random, "item_key", kItemCount);
  } else if (shape == RangeShape::row) {
    range.first.item = range.last.item = random.draw_below(kItemCount);
    append_integer(statement, " AND item_key = ", range.first.item);
  }
  return range;
}

RowRange append_where_clause(Statement& statement, Random& random, int partition,
                             RangeShape shape) {
  append_integer(statement, " WHERE partition_key = ", partition);
  return append_clustering_restrictions(statement, random, shape);
}

// Lists `key` and other partitions, with repetitions. A fixed length keeps the statements few.
void append_partition_list(ReadStatement& read, Random& random, const Settings& settings, int key) {
  read.listed_partitions = {key};
  append_integer(read.statement, " WHERE partition_key IN (", key);
  for (int count = draw_element(random, {2, 9}); count > 0; --count) {
    read.listed_partitions.push_back(random.draw_below(settings.partition_count + 2));
    append_integer(read.statement, ", ", read.listed_partitions.back());
  }
  append_text(read.statement, ")");
}

class WriteBuilder {
 public:
  WriteBuilder(Random& random, const Settings& settings, int partition, WriteId id)
      : random_(random), settings_(settings), id_(id), write_{.partition = partition} {}

  WriteStatement build_statement() {
    if (random_.draw_bool(settings_.ttl_fraction)) {
      ttl_seconds_ = draw_element(random_, {1, 2, 4, 10});
    }
    random_.draw_bool(kBatchFraction) ? build_batch() : build_modification();
    write_.description = statement_.description;
    return {std::move(statement_), std::move(write_)};
  }

  WriteStatement build_wide_batch() {
    append_text(statement_, "BEGIN BATCH ");
    const auto draw_index = [this](int count) {
      return static_cast<int>(random_.draw_below(count));
    };
    for (const int group : {0, draw_index(kGroupCount), draw_index(kGroupCount), kGroupCount - 1}) {
      const RowKey row{group, draw_index(kItemCount)};
      const int column = draw_index(kValueColumnCount);
      append_cell_value(
          fmt::format("UPDATE {}.{} SET {} = ", kKeyspace, kTable, get_column_name(column)));
      append_integer(statement_, " WHERE partition_key = ", write_.partition);
      append_integer(statement_, " AND group_key = ", row.group);
      append_integer(statement_, " AND item_key = ", row.item);
      append_text(statement_, "; ");
      write_.written_cells.push_back(get_cell_index(row, column));
    }
    append_text(statement_, "APPLY BATCH");
    write_.description = statement_.description;
    return {std::move(statement_), std::move(write_)};
  }

 private:
  static constexpr double kBatchFraction = 0.2;

  void build_modification() {
    if (random_.draw_bool(settings_.delete_fraction)) {
      random_.draw_bool(0.2) ? build_cell_deletion() : build_range_deletion();
    } else {
      random_.draw_bool(0.5) ? build_insert() : build_update();
    }
  }

  void build_batch() {
    append_text(statement_, "BEGIN BATCH ");
    for (int count = 0; count < 2; ++count) {
      build_modification();
      append_text(statement_, "; ");
    }
    append_text(statement_, "APPLY BATCH");
    // The statements share a timestamp, so a deletion wins.
    std::erase_if(write_.written_cells, [this](CellIndex cell) {
      return std::ranges::count(write_.deleted_cells, cell) > 0;
    });
  }

  void append_cell_value(std::string_view prefix) {
    append_value(statement_, prefix, encode_value(settings_, id_), fmt::format("<{}>", id_));
  }

  void append_ttl() {
    if (ttl_seconds_ == 0) return;
    write_.ttl = ttl_seconds_ * 1s;
    append_integer(statement_, " USING TTL ", ttl_seconds_);
  }

  // Appends the key of the static cell, or else of a row, and returns the cell of `column`.
  CellIndex append_cell_key(std::optional<int> column) {
    const RowRange range = append_where_clause(statement_, random_, write_.partition,
                                               column ? RangeShape::row : RangeShape::partition);
    return column ? get_cell_index(range.first, *column) : kStaticCell;
  }

  std::optional<int> draw_column() {
    if (random_.draw_bool(0.15)) return std::nullopt;
    return random_.draw_below(kValueColumnCount);
  }

  static std::string get_column_name(std::optional<int> column) {
    return column ? fmt::format("value{}", *column) : "static_value";
  }

  void build_insert() {
    const RowKey row{static_cast<int>(random_.draw_below(kGroupCount)),
                     static_cast<int>(random_.draw_below(kItemCount))};
    append_text(statement_, fmt::format("INSERT INTO {}.{} (partition_key, group_key, item_key, "
                                        "value0, value1) VALUES ",
                                        kKeyspace, kTable));
    append_integer(statement_, "(", write_.partition);
    append_integer(statement_, ", ", row.group);
    append_integer(statement_, ", ", row.item);
    write_.written_cells.push_back(get_cell_index(row, kMarkerColumn));
    for (int column = 0; column < kValueColumnCount; ++column) {
      const bool is_null = random_.draw_bool(0.15);
      is_null ? append_text(statement_, ", null") : append_cell_value(", ");
      (is_null ? write_.deleted_cells : write_.written_cells)
          .push_back(get_cell_index(row, column));
    }
    append_text(statement_, ")");
    append_ttl();
  }

  void build_update() {
    const std::optional<int> column = draw_column();
    append_text(statement_, fmt::format("UPDATE {}.{}", kKeyspace, kTable));
    append_ttl();
    append_cell_value(fmt::format(" SET {} = ", get_column_name(column)));
    write_.written_cells.push_back(append_cell_key(column));
  }

  void build_cell_deletion() {
    const std::optional<int> column = draw_column();
    append_text(statement_,
                fmt::format("DELETE {} FROM {}.{}", get_column_name(column), kKeyspace, kTable));
    write_.deleted_cells.push_back(append_cell_key(column));
  }

  void build_range_deletion() {
    using enum RangeShape;
    append_text(statement_, fmt::format("DELETE FROM {}.{}", kKeyspace, kTable));
    const RangeShape shape =
        draw_element(random_, {partition, groups, group, items, items, row, row, row, row, row});
    const RowRange range = append_where_clause(statement_, random_, write_.partition, shape);
    for (const RowKey key : range.list_rows()) {
      for (int column = 0; column <= kMarkerColumn; ++column) {
        write_.deleted_cells.push_back(get_cell_index(key, column));
      }
    }
    if (!range.is_restricted) write_.deleted_cells.push_back(kStaticCell);
  }

  Random& random_;
  const Settings& settings_;
  const WriteId id_;
  int ttl_seconds_ = 0;
  Statement statement_;
  Write write_;
};

ReadStatement start_read_statement(const Settings& settings) {
  ReadStatement read{.selection = {.has_descending_items = settings.has_descending_items}};
  append_text(read.statement,
              fmt::format("SELECT partition_key, group_key, item_key, static_value, value0, value1 "
                          "FROM {}.{}",
                          kKeyspace, kTable));
  return read;
}

}  // namespace

std::vector<std::string> list_schema_statements(const Settings& settings) {
  return {
      fmt::format("CREATE KEYSPACE IF NOT EXISTS {} WITH replication = "
                  "{{'class': 'SimpleStrategy', 'replication_factor': {}}}",
                  kKeyspace, settings.replication_factor),
      fmt::format(
          "CREATE TABLE IF NOT EXISTS {}.{} (partition_key int, group_key int, "
          "item_key int, static_value blob STATIC, value0 blob, value1 blob, "
          "PRIMARY KEY (partition_key, group_key, item_key)) WITH CLUSTERING ORDER BY "
          "(group_key ASC, item_key {}) AND gc_grace_seconds = {}{}{}",
          kKeyspace, kTable, settings.has_descending_items ? "DESC" : "ASC",
          settings.gc_grace_seconds, settings.format_compression_clause("AND"),
          settings.has_fault(FaultKind::rolling_upgrade) ? "" : " AND max_write_age_seconds = 0")};
}

WriteStatement draw_write_statement(Random& random, const Settings& settings, int partition,
                                    WriteId id) {
  return WriteBuilder(random, settings, partition, id).build_statement();
}

WriteStatement draw_wide_batch(Random& random, const Settings& settings, int partition,
                               WriteId id) {
  return WriteBuilder(random, settings, partition, id).build_wide_batch();
}

ReadStatement draw_read_statement(Random& random, const Settings& settings, int key) {
  ReadStatement read = start_read_statement(settings);
  Selection& selection = read.selection;
  using enum RangeShape;
  if (const double choice = random.draw_fraction(); choice >= 0.9) {
    append_partition_list(read, random, settings, key);
    selection.range = append_clustering_restrictions(
        read.statement, random, draw_element(random, {partition, partition, groups, row}));
  } else if (choice >= 0.06) {
    read.partition = key;
    selection.range = append_where_clause(
        read.statement, random, key,
        draw_element(random, {partition, partition, partition, groups, group, items, row}));
    selection.is_reversed = random.draw_bool(0.2);
  }
  selection.is_grouped = random.draw_bool(settings.grouped_fraction);
  if (selection.is_grouped) append_text(read.statement, " GROUP BY partition_key, group_key");
  if (selection.is_reversed) append_text(read.statement, " ORDER BY group_key DESC");
  if (random.draw_bool(0.4)) {
    selection.row_limit = random.draw_between(1, 4);
    append_integer(read.statement, read.partition ? " LIMIT " : " PER PARTITION LIMIT ",
                   *selection.row_limit);
  }
  read.page_size =
      draw_element(random, {1, 2, 3, 5, 100, 100, 100, 100}) * (read.partition ? 1 : 4);
  return read;
}

ReadStatement make_partition_read(const Settings& settings, int partition) {
  ReadStatement read = start_read_statement(settings);
  read.partition = partition;
  append_integer(read.statement, " WHERE partition_key = ", partition);
  return read;
}

std::string encode_integer(int32_t number) {
  std::string bytes(sizeof(number), '\0');
  store_big_endian(bytes.data(), number);
  return bytes;
}

std::string encode_value(const Settings& settings, WriteId id) {
  Random random(id);
  const size_t filler_size = random.draw_below(settings.max_value_bytes);
  return encode_integer(id) + std::string(filler_size, static_cast<char>(random()));
}

Result<WriteId> decode_value(const Settings& settings, Bytes value) {
  const WriteId id = ByteReader(value).read_big_endian<uint32_t>();
  if (value == encode_value(settings, id)) return id;
  return make_error(ErrorCode::internal,
                    "no client wrote the value of {} bytes that starts with {}", value.size(),
                    format_hex(value.substr(0, 16)));
}

}  // namespace widecore::simulation
