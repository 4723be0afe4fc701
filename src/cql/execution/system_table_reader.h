#pragma once

#include <vector>

#include "cql/system/system_tables.h"
#include "model/read_command.h"

namespace widecore::cql {

// Answers read and scan commands from the rows of a system table, as a replica would.
class SystemTableReader {
 public:
  // `rows` is a result of read_system_table().
  SystemTableReader(const TableSchema& table, std::span<const SystemRow> rows);

  ReadResult read_partition(const ReadCommand& command) const;
  // Returns a bounded number of partitions, whatever the total limits of `command` are.
  ScanResult scan_partitions(const ScanCommand& command) const;

 private:
  struct Partition {
    ByteBuffer key;
    Token token = 0;
    ByteBuffer data;
  };

  std::vector<Partition> partitions_;  // By token and key.
};

}  // namespace widecore::cql
