#include "replication/catch_up/cursor_file.h"

#include "base/sealed_record.h"
#include "runtime/file.h"

namespace widecore::replication {
namespace {

constexpr RecordFormat kFormat{"WCCURSOR", 1};

}  // namespace

LogSequence CursorState::get_min_cursor() const {
  LogSequence min_cursor = default_cursor;
  for (const auto& [peer, cursor] : lagging_cursors) min_cursor = std::min(min_cursor, cursor);
  return min_cursor;
}

Task<Result<CursorState>> load_cursor_state(std::string path) {
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  co_return unseal_record<CursorState>(kFormat, contents, path);
}

Task<Result<>> save_cursor_state(std::string path, const CursorState& state) {
  const ByteBuffer contents = seal_record(kFormat, state);
  co_return co_await replace_file(std::move(path), contents);
}

}  // namespace widecore::replication
