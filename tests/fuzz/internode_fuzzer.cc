#include <map>

#include "cluster/messages.h"
#include "fuzz/seed_corpus.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "rpc/wire_format.h"
#include "runtime/simulation.h"
#include "server/admin/admin_client.h"
#include "server/node.h"

// Sends the input, a verb id and a payload, to a node of a simulated cluster as a peer's call with
// a valid checksum. With verb id 0 the payload goes out as it is, in place of frames. The seeds are
// the requests that the nodes send each other through relays while the cluster starts and works.
//
// Raft and gossip assume that peers follow the protocol, so their messages are only decoded.
namespace widecore {
namespace {

constexpr size_t kNodeCount = 3;
constexpr uint8_t kLastClusterVerb = 63;
constexpr size_t kMaxSeedsPerVerb = 20;
constexpr Duration kResponseTimeout = 5ms;

class FuzzedCluster {
 public:
  FuzzedCluster() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      machines_.push_back(&simulation_.add_machine());
      relays_.push_back(&simulation_.add_machine());
      configuration_.seeds.push_back(relays_.back()->get_name());
    }
    for (size_t index = 0; index < kNodeCount; ++index) start_node(index);
    simulation_.run_for(20s);
    simulation_.run_task(*relays_[1], [&] { return run_workload(); });
    is_recording_ = false;
  }

  void send_input(Bytes input) {
    simulation_.run_task(*relays_[1], [&] { return call_node(input); });
  }

 private:
  SocketAddress get_address(size_t index, uint16_t port) const {
    return {machines_[index]->get_address(), port};
  }

  void start_node(size_t index) {
    server::Configuration configuration = configuration_;
    configuration.listen_address = machines_[index]->get_address();
    configuration.advertised_address = relays_[index]->get_address();
    relays_[index]->start_process([this, index] { return run_relay(index); });
    machines_[index]->start_process(
        [configuration] { return (new server::Node(configuration))->run_until_terminated(); });
  }

  Task<> run_relay(size_t index) {
    const uint16_t port = configuration_.internode_port;
    Listener listener = listen_on({relays_[index]->get_address(), port}).value();
    while (true) {
      Socket source((co_await listener.accept_connection()).value());
      spawn(relay_connection(std::move(source), get_address(index, port)));
    }
  }

  Task<> relay_connection(Socket source, SocketAddress address) {
    Result<Socket> target = co_await connect_to(address);
    if (!target || !co_await source.wait_for_input(rpc::kPreambleSize)) co_return;
    target->get_output().append(source.get_input().substr(0, rpc::kPreambleSize));
    source.consume_input(rpc::kPreambleSize);
    WaitGroup directions;
    directions.spawn(relay_frames(source, *target));
    directions.spawn(relay_frames(*target, source));
    co_await directions.wait();
  }

  Task<> relay_frames(Socket& source, Socket& target) {
    while (co_await source.wait_for_input(rpc::get_frame_size(source.get_input()))) {
      const size_t size = rpc::get_frame_size(source.get_input());
      if (source.get_input().size() < size) continue;
      const Bytes encoded = source.get_input().substr(0, size);
      record_seed(rpc::parse_frame(encoded).value());
      target.get_output().append(encoded);
      source.consume_input(size);
    }
    target.close();
  }

  void record_seed(const rpc::Frame& frame) {
    if (!is_recording_ || frame.kind > rpc::FrameKind::message ||
        ++seed_counts_[frame.verb_id] > kMaxSeedsPerVerb) {
      return;
    }
    write_seed(static_cast<char>(frame.verb_id) + std::string(frame.payload));
  }

  static Task<protocol::Opcode> read_response(Socket& socket) {
    WIDECORE_ASSERT(co_await socket.wait_for_input(protocol::kFrameHeaderSize));
    const protocol::FrameHeader header = protocol::decode_frame_header(socket.get_input());
    WIDECORE_ASSERT(co_await socket.wait_for_input(protocol::kFrameHeaderSize + header.body_size));
    socket.consume_input(protocol::kFrameHeaderSize + header.body_size);
    co_return header.opcode;
  }

  Task<> run_workload() {
    Socket socket = (co_await connect_to(get_address(1, configuration_.cql_port))).value();
    protocol::append_startup_frame(socket.get_output(), 0, {});
    co_await read_response(socket);
    std::vector<std::string> statements = {
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
        "CREATE TABLE k.t (p int, c text, s int STATIC, m map<int, int>, PRIMARY KEY (p, c))"};
    for (int key = 0; key < 6; ++key) {
      statements.insert(
          statements.end(),
          {fmt::format("INSERT INTO k.t (p, c, s, m) VALUES ({}, 'a', 1, {{1: 2}})", key),
           fmt::format("DELETE FROM k.t WHERE p = {} AND c > 'b'", key),
           fmt::format("SELECT * FROM k.t WHERE p = {} AND c < 'x' ORDER BY c DESC", key),
           fmt::format("SELECT * FROM k.t WHERE p = {} GROUP BY c LIMIT 2", key)});
    }
    statements.emplace_back("SELECT * FROM k.t");
    for (const std::string& text : statements) {
      protocol::append_request_frame(
          socket.get_output(), 0,
          protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
      WIDECORE_ASSERT(co_await read_response(socket) == protocol::Opcode::result, "{}", text);
    }
    for (const char* command : {"repair", "status"}) {
      WIDECORE_ASSERT(
          co_await server::call_admin_command(get_address(1, configuration_.http_port), command));
    }
  }

  Task<> call_node(Bytes input) {
    // The node must survive every input.
    Socket socket = (co_await connect_to(get_address(0, configuration_.internode_port))).value();
    rpc::append_preamble(socket.get_output(),
                         {.cluster_name_hash = compute_hash(configuration_.cluster_name),
                          .source = {{relays_[1]->get_address(), configuration_.internode_port}},
                          .connection_id = ++connection_count_,
                          .lane = rpc::Lane::bulk});
    WIDECORE_ASSERT(co_await socket.wait_for_input(rpc::kFrameHeaderSize));
    socket.consume_input(socket.get_input().size());
    const auto append_payload = [&](ByteBuffer& output) { output.append(input.substr(1)); };
    if (const auto verb_id = static_cast<uint8_t>(input[0]); verb_id == 0) {
      append_payload(socket.get_output());
    } else {
      rpc::append_frame(socket.get_output(), {rpc::FrameKind::call, verb_id}, append_payload);
    }
    std::ignore = co_await socket.wait_for_input(1, get_monotonic_time() + kResponseTimeout);
  }

  Simulation simulation_{1};
  server::Configuration configuration_{.data_directory = "/data"};
  std::vector<SimulatedMachine*> machines_;
  std::vector<SimulatedMachine*> relays_;  // Each has the advertised address of a node.
  std::map<uint8_t, size_t> seed_counts_;
  bool is_recording_ = true;
  uint64_t connection_count_ = 0;
};

// A message of the cluster module follows the size of its wrapper and the cluster's id.
template <typename... Messages>
void decode_cluster_message(Bytes payload) {
  payload.remove_prefix(std::min(payload.size(), sizeof(uint32_t) + sizeof(Uuid)));
  (static_cast<void>(deserialize<Messages>(payload)), ...);
}

FuzzedCluster& get_cluster() {
  static FuzzedCluster cluster;
  return cluster;
}

}  // namespace
}  // namespace widecore

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  widecore::get_cluster();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace widecore;
  using namespace widecore::cluster;
  if (size == 0) return 0;
  const Bytes payload(data + 1, size - 1);
  if (const auto verb_id = static_cast<uint8_t>(data[0]);
      verb_id == 0 || verb_id > kLastClusterVerb) {
    get_cluster().send_input({data, size});
  } else {
    decode_cluster_message<RaftMessage, LogUpdate, Command, JoinRequest, ProbeRequest,
                           ProposalRequest, GossipMessage, AddressRequest>(payload);
  }
  std::ignore = rpc::parse_preamble(payload);
  std::ignore = rpc::parse_error(payload);
  return 0;
}
