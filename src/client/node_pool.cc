#include "client/node_pool.h"

namespace widecore::client {
namespace {

constexpr uint32_t kFirstSourcePort = 49152;
constexpr uint32_t kSourcePortCount = 16384;
constexpr int kMaxBindAttempts = 32;

bool is_open(const std::shared_ptr<Connection>& slot) { return slot && slot->accepts_requests(); }

}  // namespace

const std::shared_ptr<Connection>* NodePool::find_connection(Token token, uint32_t core_offset) {
  size_t core = get_owning_core(token, sharding_.shard_count, sharding_.ignored_msb_count);
  if (core_offset != 0) core = (core + core_offset) % sharding_.shard_count;
  size_t index = core * connections_per_core_ + request_count_++ % connections_per_core_;
  for (size_t attempt = 0; attempt < slots_.size(); ++attempt) {
    if (is_open(slots_[index])) return &slots_[index];
    index = (index + 1) % slots_.size();
  }
  return nullptr;
}

void NodePool::close() {
  is_closed_ = true;
  for (const auto& slot : slots_) {
    if (slot) slot->start_draining();
  }
}

Task<Result<>> NodePool::restore_connections(std::shared_ptr<NodePool> pool, Duration max_silence) {
  if (std::exchange(pool->is_connecting_, true)) co_return {};
  for (const auto& slot : pool->slots_) {
    if (slot && slot->get_silence_duration(get_cached_time()) > max_silence) slot->close();
    if (is_open(slot)) Connection::refresh_server_clock(slot);
  }
  Result<> result = co_await pool->open_missing_connections();
  pool->is_connecting_ = false;
  co_return result;
}

// The plain port assigns an arbitrary core. Surplus connections stay open until the end, so that
// the server assigns the other cores next.
Task<Result<>> NodePool::open_missing_connections() {
  std::vector<std::shared_ptr<Connection>> surplus;
  Result<> result;
  while (!is_closed_ && surplus.size() <= 4 * slots_.size()) {
    const size_t index = std::ranges::find_if_not(slots_, is_open) - slots_.begin();
    if (!slots_.empty() && index == slots_.size()) break;
    const bool can_select_core =
        sharding_.shard_aware_port != 0 && surplus.empty() && std::ranges::any_of(slots_, is_open);
    Result<std::shared_ptr<Connection>> connection = std::unexpected(Error());
    if (can_select_core) connection = co_await connect_to_core(index / connections_per_core_);
    if (!connection) connection = co_await connector_->open_connection(address_);
    if (!connection) {
      result = std::unexpected(std::move(connection.error()));
      break;
    }
    if (is_closed_ || !add_connection(*connection)) surplus.push_back(std::move(*connection));
  }
  for (const auto& connection : surplus) connection->close();
  co_return result;
}

// On the shard-aware port, the core is the source port modulo the core count.
Task<Result<std::shared_ptr<Connection>>> NodePool::connect_to_core(uint32_t core) {
  const uint32_t core_count = sharding_.shard_count;
  for (int attempt = 1;; ++attempt) {
    const uint32_t port = kFirstSourcePort + get_random().draw_below(kSourcePortCount - core_count);
    const SocketAddress source{{.is_ipv6 = address_.ip.is_ipv6},
                               static_cast<uint16_t>(port - port % core_count + core)};
    auto connection =
        co_await connector_->open_connection({address_.ip, sharding_.shard_aware_port}, source);
    if (connection || connection.error().code != ErrorCode::already_exists ||
        attempt == kMaxBindAttempts) {
      co_return connection;
    }
  }
}

// Returns false if the connection's core has all its connections.
bool NodePool::add_connection(const std::shared_ptr<Connection>& connection) {
  sharding_ = connection->get_sharding();
  const size_t slot_count = size_t{sharding_.shard_count} * connections_per_core_;
  if (slots_.size() != slot_count) {
    for (const auto& slot : std::exchange(slots_, {slot_count, nullptr})) {
      if (slot) slot->close();
    }
  }
  if (sharding_.shard >= sharding_.shard_count || !is_open(connection)) return false;
  const auto core_slots =
      std::span(slots_).subspan(sharding_.shard * connections_per_core_, connections_per_core_);
  const auto free_slot = std::ranges::find_if_not(core_slots, is_open);
  if (free_slot == core_slots.end()) return false;
  *free_slot = connection;
  while (scores_.size() <= sharding_.shard) {
    scores_.push_back(std::make_shared<CoreScore>(throttles_));
  }
  connection->share_score(scores_[sharding_.shard]);
  return true;
}

}  // namespace widecore::client
