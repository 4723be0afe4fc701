#include "replication/read/tie_breaker.h"

namespace widecore::replication {
namespace {

constexpr Duration kTimeout = 2ms;

}  // namespace

Task<const ByteBuffer*> break_tie(CoordinatorContext& context, const ReplicaPlan& plan,
                                  const ReadRound& round, ReadRequest request,
                                  MonotonicTime deadline) {
  if (plan.replicas.size() != 3 || plan.quorum.get_missing_count(0) != 2) co_return nullptr;
  ReplicaPlan third;
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    const PlannedReplica& target = plan.replicas[index];
    if (target.group != 0) co_return nullptr;
    if (round.find_answer(index) == nullptr && target.is_live && !target.is_behind) {
      third.replicas.push_back(target);
    }
  }
  if (third.replicas.empty() || round.has_unverified_answer()) co_return nullptr;
  third.quorum.add_group(1);
  third.quorum.add_member(0, /*is_live=*/true);

  request.mode = ReadMode::classic;
  const auto append_request = [&](ByteBuffer& output, NodeId /*receiver*/) {
    append_read_request(output, request);
  };
  ReadRound third_round(context, third, {.verb = kReadVerb, .is_expedited = true}, append_request,
                        std::min(deadline, get_cached_time() + kTimeout));
  if (!co_await third_round || third_round.has_unverified_answer()) co_return nullptr;
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    const ByteBuffer* answer = round.find_answer(index);
    if (answer != nullptr && answer->view() == third_round.get_first_answer()) co_return answer;
  }
  co_return nullptr;
}

}  // namespace widecore::replication
