#include "rpc/member_directory.h"

#include <algorithm>
#include <ranges>

namespace widecore::rpc {
namespace {

using Member = MemberDirectory::Member;

template <typename T>
const Member* find_last_member(const std::vector<Member>& members, T Member::* field,
                               const T& value) {
  const auto member = std::ranges::find(members.rbegin(), members.rend(), value, field);
  return member == members.rend() ? nullptr : &*member;
}

std::unexpected<Error> make_wrong_target_error(const Uuid& actual, const Uuid& expected) {
  return make_error(ErrorCode::conflict, "the node has host id {}, expected {}",
                    format_uuid(actual), format_uuid(expected));
}

}  // namespace

const Member* MemberDirectory::find_member(const Uuid& host_id) const {
  return find_last_member(members, &Member::host_id, host_id);
}

const Member* MemberDirectory::find_member(const SocketAddress& address) const {
  return find_last_member(members, &Member::address, address);
}

Result<Endpoint> MemberDirectory::identify_source(const Preamble& preamble) const {
  Endpoint source{preamble.source.address, preamble.source.core};
  const PreambleIdentities& identities = preamble.identities;
  if (identities.source_host_id == Uuid()) return source;
  if (!has_local_identity()) {
    return make_error(ErrorCode::not_ready, "the node is not a member at this address yet");
  }
  if (identities.cluster_id_hash != cluster_id_hash) {
    return make_error(ErrorCode::not_ready, "the node has another cluster id");
  }
  if (identities.target_host_id != local_host_id) {
    return make_wrong_target_error(local_host_id, identities.target_host_id);
  }
  source.host_id = identities.source_host_id;
  // A node that has just joined may be unknown.
  const Member* member = find_member(source.host_id);
  if (member != nullptr && member->address != source.address) {
    return make_error(ErrorCode::conflict, "host id {} is at {}, not at {}",
                      format_uuid(source.host_id), format_socket_address(member->address),
                      format_socket_address(source.address));
  }
  return source;
}

Result<> MemberDirectory::check_acceptance(const Endpoint& target,
                                           const Acceptance& acceptance) const {
  if (target.is_anonymous()) return {};
  if (acceptance.host_id == target.host_id && acceptance.source_host_id == local_host_id) return {};
  return make_wrong_target_error(acceptance.host_id, target.host_id);
}

}  // namespace widecore::rpc
