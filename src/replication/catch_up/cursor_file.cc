#include "replication/catch_up/cursor_file.h"

#include "base/sealed_record.h"
#include "runtime/file.h"

namespace widecore::replication {
namespace {

constexpr RecordFormat kFormat{"WCCURSOR", 1};

}  // namespace

Task<Result<CursorState>> load_cursor_state(std::string path) {
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  co_return unseal_record<CursorState>(kFormat, contents, path);
}

Task<Result<>> save_cursor_state(std::string path, const CursorState& state) {
  const ByteBuffer contents = seal_record(kFormat, state);
  co_return co_await replace_file(std::move(path), contents);
}

}  // namespace widecore::replication
