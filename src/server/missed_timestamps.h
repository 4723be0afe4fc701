#pragma once

namespace widecore::server {

class Node;

// Measures the TableSchema::max_missed_timestamp of each table that an alias adds, while `node`
// leads the metadata log, and answers the other nodes' queries. See docs/internals/aliases.md.
// Call on core 0.
void start_missed_timestamp_service(Node& node);

}  // namespace widecore::server
