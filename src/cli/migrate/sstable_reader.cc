#include "cli/migrate/sstable_reader.h"

#include <algorithm>

#include "base/uuid.h"
#include "model/cql_text.h"
#include "model/cql_value.h"
#include "model/table_options.h"
#include "runtime/unix_time.h"

// tools/sstable-reader/README.md specifies the messages.
namespace widecore::migrate {
namespace {

using protocol::append_int;
using Kind = DataColumn::Kind;

constexpr int32_t kProtocolVersion = 2;
enum class RequestKind : uint8_t { open, verify, read_page };
enum class ColumnRole : uint8_t { partition_key, ascending, descending, regular, static_column };
enum class ItemKind : uint8_t { end_of_row, row_marker, row_deletion, cell };

ByteBuffer make_request(RequestKind kind) {
  ByteBuffer request;
  request.push_back(static_cast<char>(kind));
  return request;
}

void append_count(ByteBuffer& output, size_t count) { append_big_endian<uint32_t>(output, count); }

void append_column(ByteBuffer& output, Bytes name, Bytes type, ColumnRole role) {
  append_element(output, name);
  append_element(output, type);
  output.push_back(static_cast<char>(role));
}

void append_schema(ByteBuffer& output, const TableLayout& layout) {
  using enum ColumnRole;
  append_count(output, layout.user_types.size());
  for (const auto& [name, fields] : layout.user_types) {
    append_element(output, name);
    append_count(output, fields.size());
    for (const auto& [field_name, field_type] : fields) {
      append_element(output, field_name);
      append_element(output, field_type);
    }
  }
  append_count(output, layout.column_types.size());
  for (size_t index = 0; index < layout.key_columns.size(); ++index) {
    const KeyColumn& column = layout.key_columns[index];
    append_column(output, column.name, column.type,
                  index < layout.partition_key_count ? partition_key
                  : column.is_descending             ? descending
                                                     : ascending);
    append_count(output, index);
  }
  for (const auto& [name, type] : layout.column_types) {
    const auto column =
        std::ranges::find(layout.data_columns, format_identifier(name), &DataColumn::name);
    if (column == layout.data_columns.end()) continue;
    append_column(output, column->name, type, column->is_static ? static_column : regular);
    append_count(output, column - layout.data_columns.begin());
  }
}

void append_dropped_columns(ByteBuffer& output, std::span<const DroppedColumn> columns) {
  append_count(output, columns.size());
  for (const DroppedColumn& column : columns) {
    append_column(output, column.name, column.type,
                  column.is_static ? ColumnRole::static_column : ColumnRole::regular);
    append_big_endian(output, column.drop_timestamp);
  }
}

void append_snapshots(ByteBuffer& output, const SourceSnapshots& snapshots) {
  append_count(output, snapshots.ring_tokens.size());
  for (const Token token : snapshots.ring_tokens) append_big_endian(output, token);
  append_count(output, snapshots.nodes.size());
  for (const NodeSnapshot& snapshot : snapshots.nodes) {
    append_element(output, snapshot.address);
    append_element(output, snapshot.host_id);
    for (const bool is_replicated : snapshot.is_range_replicated) {
      output.push_back(is_replicated ? 1 : 0);
    }
    append_count(output, snapshot.data_paths.size());
    for (const std::string& path : snapshot.data_paths) append_element(output, path);
  }
}

// scylla_timeuuid_list_index() ignores the last four bits of a timeuuid. Those are part of a node's
// id, except after a conditional write, where the second half counts the elements. This multiplies
// such a counter by 16, which keeps the order.
void spread_list_position(std::string& timeuuid) {
  // Cassandra compares these bytes as signed numbers.
  constexpr uint64_t kSignBits = 0x0080808080808080;
  if (timeuuid.size() != sizeof(Uuid)) return;
  const uint64_t counter = load_big_endian<uint64_t>(timeuuid.data() + 8) ^ kSignBits;
  if (counter <= UINT32_MAX) store_big_endian(timeuuid.data() + 8, (counter << 4) ^ kSignBits);
}

// Malformed input marks `input` as failed.
class RowDecoder {
 public:
  RowDecoder(const TableLayout& layout, ByteReader& input) : layout_(layout), input_(input) {
    // TTLs count from the start of a second, as they do in the target.
    const int64_t microseconds = get_wall_microseconds();
    read_seconds_ = microseconds / 1'000'000;
    read_time_ = get_monotonic_time() - microseconds % 1'000'000 * 1us;
  }

  Row decode_row() {
    Row row{.token = input_.read_big_endian<Token>(), .read_time = read_time_};
    const size_t key_size = input_.read_big_endian<uint32_t>();
    if (key_size < layout_.partition_key_count || key_size > layout_.key_columns.size()) {
      input_.mark_failed();
      return row;
    }
    row.key.reserve(key_size);
    while (row.key.size() < key_size) {
      const std::optional<Bytes> component = read_element(input_);
      if (!component && !row.null_key_index) row.null_key_index = row.key.size();
      row.key.emplace_back(component.value_or(Bytes()));
    }
    while (true) {
      switch (static_cast<ItemKind>(input_.read_byte())) {
        case ItemKind::end_of_row:
          return row;
        case ItemKind::row_marker:
          row.marker = {input_.read_big_endian<int64_t>(), decode_ttl()};
          break;
        case ItemKind::row_deletion:
          row.deletion = {input_.read_big_endian<int64_t>(), decode_bound(row), decode_bound(row)};
          break;
        case ItemKind::cell:
          decode_cell(row);
          break;
        default:
          input_.mark_failed();
      }
    }
  }

 private:
  // Returns -1 for an expiry time that has passed.
  int32_t decode_ttl() {
    const auto expiry_seconds = input_.read_big_endian<int64_t>();
    if (expiry_seconds == 0) return 0;
    if (expiry_seconds <= read_seconds_) return -1;
    return static_cast<int32_t>(std::min<int64_t>(expiry_seconds - read_seconds_, kMaxTtlSeconds));
  }

  std::optional<RowDeletion::Bound> decode_bound(const Row& row) {
    const std::optional<Bytes> value = read_element(input_);
    if (!value) return std::nullopt;
    if (row.key.size() == layout_.key_columns.size()) input_.mark_failed();
    return RowDeletion::Bound{std::string(*value), input_.read_byte() != 0};
  }

  void decode_cell(Row& row) {
    const size_t column_index = input_.read_big_endian<uint32_t>();
    const auto timestamp = input_.read_big_endian<int64_t>();
    const int32_t ttl = decode_ttl();
    std::optional<std::string> path(read_element(input_));
    const std::optional<Bytes> value = read_element(input_);
    if (column_index >= layout_.data_columns.size()) return input_.mark_failed();
    const Kind kind = layout_.data_columns[column_index].kind;
    if (kind == Kind::list && path) spread_list_position(*path);
    if (!value) {
      row.cell_deletions.push_back({column_index, timestamp, /*is_whole_column=*/!path});
      if (kind != Kind::field) row.cell_deletions.back().element_key = path;
    } else if (kind == Kind::set || kind == Kind::map) {
      ByteBuffer collection;
      append_int(collection, 1);
      append_element(collection, path);
      if (kind == Kind::map) append_element(collection, value);
      row.values.push_back({column_index, std::string(collection.view()), timestamp, ttl});
    } else {
      row.values.push_back({column_index, std::string(*value), timestamp, ttl});
      if (kind == Kind::list) row.values.back().list_position = path;
    }
  }

  const TableLayout& layout_;
  ByteReader& input_;
  int64_t read_seconds_ = 0;
  MonotonicTime read_time_;
};

}  // namespace

Task<Result<>> SstableReader::open_snapshots(const SourceSnapshots& snapshots) {
  CO_RETURN_IF_ERROR(process_.start_process(migration_.options.reader_directory));
  CO_ASSIGN_OR_RETURN(
      const std::vector<DroppedColumn> dropped_columns,
      co_await fetch_dropped_columns(migration_.source_session, migration_.options.source.table));
  ByteBuffer request = make_request(RequestKind::open);
  append_int(request, kProtocolVersion);
  append_schema(request, migration_.source_layout);
  append_dropped_columns(request, dropped_columns);
  append_snapshots(request, snapshots);
  CO_RETURN_IF_ERROR(co_await process_.send_request(std::move(request)));
  co_return {};
}

Task<Result<bool>> SstableReader::verify_files() {
  CO_ASSIGN_OR_RETURN(const ByteBuffer response,
                      co_await process_.send_request(make_request(RequestKind::verify)));
  const auto remaining_count = ByteReader(response).read_big_endian<uint32_t>();
  if (remaining_count != 0) fmt::print(stderr, "Verifying: {} SSTables left\n", remaining_count);
  co_return remaining_count == 0;
}

Task<Result<std::vector<Row>>> SstableReader::read_page(ScanCursor& cursor) {
  ByteBuffer request = make_request(RequestKind::read_page);
  append_big_endian(request, cursor.first_bound);
  append_big_endian(request, cursor.last_token);
  append_int(request, migration_.options.page_size);
  request.push_back(cursor.paging_state.empty() ? 1 : 0);
  CO_ASSIGN_OR_RETURN(const ByteBuffer page, co_await process_.send_request(std::move(request)));
  ByteReader input(page);
  RowDecoder decoder(migration_.source_layout, input);
  std::vector<Row> rows;
  while (input.get_remaining().size() > 1) rows.push_back(decoder.decode_row());
  const bool has_more_pages = input.read_byte() != 0;
  if (input.has_failed()) {
    co_return make_error(ErrorCode::protocol_error, "the SSTable reader sent a malformed page");
  }
  // The process keeps the position of the scan.
  cursor.advance_past_page(rows, has_more_pages ? "continued" : "");
  co_return rows;
}

}  // namespace widecore::migrate
