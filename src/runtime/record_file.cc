#include "runtime/record_file.h"

namespace widecore {

Task<Result<>> save_serialized_record(RecordFormat format, std::string path,
                                      ByteBuffer serialized_value) {
  const ByteBuffer contents = seal_serialized_value(format, std::exchange(serialized_value, {}));
  co_return co_await replace_file(std::move(path), contents);
}

}  // namespace widecore
