#pragma once

#include <string>

#include "storage/retired_store.h"

namespace widecore::server {

// The cursors of a new store start at its first record. The result removes the peers from the
// records that the cursors of the retired store had passed, so that those are not replayed again.
Task<storage::OriginConverter> load_origin_converter(std::string retired_directory);

// Gives the new `store` of the calling core the backlog and the repair marks of the store in
// `retired_directory`, after import_retired_store() has copied the unflushed records. A peer that
// may lack a record which the new log cannot hold gets a repair mark. Repeating it changes no
// result. Errors: disk_full, io_error, unsupported_version.
Task<Result<>> carry_over_backlog(std::string data_directory, std::string retired_directory,
                                  storage::RetiredLogBounds bounds, storage::Store& store);

}  // namespace widecore::server
