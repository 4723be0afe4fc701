#pragma once

#include <map>
#include <string>

#include "model/partition_format.h"

namespace widecore::server {

// A stored range tombstone may have the bounds of two overlapping deletions, and then exceed the
// size of a mutation. The rest of its own deletion lies under adjacent tombstones that are at least
// as new, so an extension to the shortest bounds among those deletes nothing else, and is no larger
// than that deletion. One instance serves one partition.
class RangeExtender {
 public:
  // Whether `mutation` consists of one range tombstone.
  static bool can_extend(Bytes mutation);

  // Call for all parts of the partition, in any order. They must be valid and disjoint, or equal.
  void add_part(Bytes part);
  // Requires can_extend(mutation), and that its range lies within one of an added part.
  ByteBuffer extend_mutation(Bytes mutation) const;

 private:
  struct Range {
    std::string end;
    Tombstone tombstone;
  };

  std::map<std::string, Range, std::less<>> ranges_;  // By start.
};

}  // namespace widecore::server
