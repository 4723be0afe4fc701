#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/schema.h"

// The value of a row of a batch log. Its bytes are borrowed.
namespace widecore::cql {

struct StoredMutation {
  Bytes keyspace;
  Bytes table;
  TableId table_id;
  Bytes key;
  Bytes partition;
  // The alias through which the table is written. Only feature level 5 has aliases.
  std::optional<Uuid> alias_uuid;
  WIDECORE_FIELDS(keyspace, table, table_id, key, partition, alias_uuid)
};

struct StoredBatch {
  WallSeconds creation_time = 0;
  std::vector<StoredMutation> mutations;
  // The coordinator's datacenter if the batch runs at LOCAL_QUORUM. Earlier releases omit it.
  std::optional<std::string> local_datacenter;
  WIDECORE_FIELDS(creation_time, mutations, local_datacenter)
};

}  // namespace widecore::cql
