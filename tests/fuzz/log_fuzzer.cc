#include "fuzz/damaged_store.h"
#include "model/partition_format.h"
#include "storage/log/log_segment.h"

// Reads the input as the records of a batch that has passed its checksum, and as edits to the files
// of a commit log.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace widecore;
  const Bytes input(data, size);
  storage::LogRecordCursor cursor({.payload = input});
  for (storage::LogRecord record; cursor.read_next(record);) {
    WIDECORE_ASSERT(storage::get_log_record_size(record.mutation, record.origin) <= size);
    std::ignore = validate_partition(record.mutation.partition);
  }
  static storage::DamagedStore store("log");
  store.check_damage(input);
  return 0;
}
