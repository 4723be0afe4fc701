#pragma once

#include <unistd.h>

#include <cstddef>

// The division of the process's limit on open files. The last quarter is for the commit logs, the
// files that are being written, and the connections of peers and of the HTTP ports.
namespace widecore::server {

inline size_t get_client_descriptor_limit() { return sysconf(_SC_OPEN_MAX) / 2; }
inline size_t get_sstable_descriptor_limit() { return sysconf(_SC_OPEN_MAX) / 4; }

}  // namespace widecore::server
