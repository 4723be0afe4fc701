#pragma once

#include <map>
#include <string>

#include "runtime/simulation.h"

namespace widecore::storage {

// A store with known partitions, some in its SSTables and the others in its commit log.
class DamagedStore {
 public:
  // Only the files below `subdirectory` of the store will be damaged.
  explicit DamagedStore(std::string_view subdirectory);

  // Applies the edits that `input` encodes to a copy of the files, and opens the store. Asserts
  // that each read and scan fails or returns exactly what was written.
  void check_damage(Bytes input);

 private:
  Task<> write_partitions();
  Task<> check_partitions();
  void apply_edits(Bytes input);

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.add_machine({.disk = {.sector_bytes = 512}});
  std::map<std::string, ByteBuffer> partitions_by_key_;
  std::vector<std::string> paths_;
  SimulatedDisk::Snapshot intact_disk_;
};

}  // namespace widecore::storage
