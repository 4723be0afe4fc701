#pragma once

#include <map>
#include <set>
#include <vector>

#include "rpc/member_directory.h"

namespace widecore::rpc {

// Precedes a response on a data lane if the responder knows of moves that the connection has not
// carried. Every quorum with a superseded process includes a node that knows of its successor, so
// the caller learns of it before it completes that quorum. Earlier releases ignore the message.
struct AddressVersionMessage {
  static constexpr Verb kVerb{63, Lane::foreground, SchedulingClass::system};

  std::map<uint32_t, uint64_t> versions;  // By index in MemberDirectory::members.
  WIDECORE_FIELDS(versions)
};

// The address versions of one core's MemberDirectory, and the greater ones that peers have
// reported.
class AddressVersions {
 public:
  void update_from_directory(const MemberDirectory& directory);
  // Returns whether `message` has a version that was unknown.
  bool merge_message(const AddressVersionMessage& message);
  // The members whose address in `directory` is outdated.
  std::set<Uuid> list_superseded_hosts(const MemberDirectory& directory) const;

  // Increases with each version that update_from_directory() changes.
  uint64_t get_revision() const { return revision_; }
  AddressVersionMessage make_message(uint64_t sent_revision) const;

 private:
  struct Entry {
    uint64_t version = 0;
    uint64_t revision = 0;
  };

  std::vector<Entry> entries_;
  std::map<uint32_t, uint64_t> reported_versions_;
  uint64_t revision_ = 0;
};

}  // namespace widecore::rpc
