#include "rpc/address_versions.h"

namespace widecore::rpc {

void AddressVersions::update_from_directory(const MemberDirectory& directory) {
  entries_.resize(directory.members.size());
  for (size_t index = 0; index < entries_.size(); ++index) {
    const uint64_t version = directory.members[index].address_version;
    if (entries_[index].version != version) entries_[index] = {version, ++revision_};
  }
  std::erase_if(reported_versions_, [this](const auto& report) {
    return report.first < entries_.size() && report.second <= entries_[report.first].version;
  });
}

bool AddressVersions::merge_message(const AddressVersionMessage& message) {
  bool has_new_version = false;
  for (const auto& [index, version] : message.versions) {
    if (index < entries_.size() && version <= entries_[index].version) continue;
    if (uint64_t& reported = reported_versions_[index]; reported < version) {
      reported = version;
      has_new_version = true;
    }
  }
  return has_new_version;
}

std::set<Uuid> AddressVersions::list_superseded_hosts(const MemberDirectory& directory) const {
  std::set<Uuid> host_ids;
  for (const auto& [index, version] : reported_versions_) {
    if (index >= directory.members.size()) continue;
    // The host id of a removed member may be in use again.
    const MemberDirectory::Member& member = directory.members[index];
    if (directory.find_member(member.host_id) == &member) host_ids.insert(member.host_id);
  }
  return host_ids;
}

AddressVersionMessage AddressVersions::make_message(uint64_t sent_revision) const {
  AddressVersionMessage message;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].revision > sent_revision) message.versions[index] = entries_[index].version;
  }
  return message;
}

}  // namespace widecore::rpc
