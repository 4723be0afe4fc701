#include "replication/catch_up/cursor_file.h"

#include "runtime/file.h"
#include "runtime/record_file.h"
#include "runtime/reserved_file.h"

namespace widecore::replication {
namespace {

constexpr RecordFormat kFormat{"WCCURSOR", 3};

}  // namespace

LogSequence CursorState::get_min_cursor() const {
  LogSequence min_cursor = default_cursor;
  for (const auto& [peer, cursor] : lagging_cursors) min_cursor = std::min(min_cursor, cursor);
  return min_cursor;
}

Task<Result<CursorState>> load_cursor_state(std::string path) {
  CO_ASSIGN_OR_RETURN(CursorState state,
                      co_await load_record_file<CursorState>(kFormat, std::move(path)));
  if (!std::exchange(state.has_complete_marks, true)) {
    state.peers_with_copied_ranges.push_back(kAllPeers);
  }
  co_return state;
}

Task<Result<>> save_cursor_state(std::string path, CursorState state) {
  state.has_complete_marks = true;
  const ByteBuffer contents = seal_record(kFormat, state);
  co_return co_await replace_reserved_file(std::move(path), contents);
}

}  // namespace widecore::replication
