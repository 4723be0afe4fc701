#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "rpc/rpc_service.h"
#include "support/coroutine_test.h"

namespace widecore::rpc {
namespace {

using testing::HasSubstr;

constexpr uint16_t kPort = 7000;

struct EchoResponse {
  std::string text;
  CoreId serving_core = 0;
  Endpoint source;
  SchedulingClass scheduling_class{};
  WIDECORE_FIELDS(text, serving_core, source, scheduling_class)
};

template <Verb RequestVerb>
struct Echo {
  static constexpr Verb kVerb = RequestVerb;
  using Response = EchoResponse;
  std::string text;
  Duration delay{};
  bool should_fail = false;
  WIDECORE_FIELDS(text, delay, should_fail)
};
using ControlEcho = Echo<Verb{1, Lane::control, SchedulingClass::system}>;
using BulkEcho = Echo<Verb{2, Lane::bulk, SchedulingClass::catch_up}>;
using UnregisteredEcho = Echo<Verb{3, Lane::control, SchedulingClass::system}>;

struct Notice {
  static constexpr Verb kVerb{4, Lane::bulk, SchedulingClass::system};
  uint32_t number = 0;
  std::string padding;
  WIDECORE_FIELDS(number, padding)
};

template <typename Request>
Task<Result<EchoResponse>> serve_echo(Endpoint source, Request request) {
  if (request.delay != Duration::zero()) co_await sleep_for(request.delay);
  if (request.should_fail) co_return std::unexpected(Error{ErrorCode::conflict, "no", {3, 2, 1}});
  co_return EchoResponse{request.text, get_core_id(), source, get_scheduling_class()};
}

class TestNode {
 public:
  TestNode(Simulation& simulation, uint32_t core_count, std::string cluster_name = "test")
      : machine(simulation.add_machine({.core_count = core_count})),
        simulation_(simulation),
        cluster_name_(std::move(cluster_name)) {
    start_services();
  }

  void start_services() {
    simulation_.run_task(machine, [this]() -> Task<> {
      services = co_await run_on_all_cores([this] { return create_service(); });
      EXPECT_OK(services[0]->start_listening(services));
    });
  }
  Endpoint get_endpoint(CoreId core = 0) const { return {{machine.get_address(), kPort}, core}; }

  template <typename Request>
  Result<EchoResponse> call_peer(const Endpoint& endpoint, Request request, Duration timeout = 1min,
                                 CoreId core = 0) {
    return simulation_.run_task(machine, [&] {
      return run_on_core(core, [&] {
        return services[core]->call(endpoint, request, get_monotonic_time() + timeout);
      });
    });
  }
  double read_metric(std::string_view name) {
    return simulation_.run_task(machine, [&] { return get_metric_value(name); });
  }

  SimulatedMachine& machine;
  std::vector<RpcService*> services;
  std::vector<uint32_t> notices;

 private:
  RpcService* create_service() {
    // Services are never destroyed.
    auto* service = new RpcService({cluster_name_, get_endpoint().address});
    service->register_call_handler<ControlEcho>(serve_echo<ControlEcho>);
    service->register_call_handler<BulkEcho>(serve_echo<BulkEcho>);
    service->register_message_handler<Notice>(
        [this](Endpoint, const Notice& notice) { notices.push_back(notice.number); });
    return service;
  }

  Simulation& simulation_;
  const std::string cluster_name_;
};

class RpcTest : public testing::Test {
 protected:
  Result<EchoResponse> call_server(ControlEcho request = {"text"}, Duration timeout = 1min) {
    return client.call_peer(server.get_endpoint(), std::move(request), timeout);
  }

  // Sends `input` on a new connection to the server, and returns all that the server sends back
  // before it closes the connection or falls silent.
  std::vector<std::pair<FrameKind, std::string>> exchange_raw_bytes(Bytes input) {
    const ByteBuffer output = simulation.run_task(client.machine, [&]() -> Task<ByteBuffer> {
      Socket socket = std::move(*co_await connect_to(server.get_endpoint().address));
      socket.get_output().append(input);
      co_await socket.wait_for_input(64_KiB, get_monotonic_time() + 100ms);
      co_return ByteBuffer(socket.get_input());
    });
    std::vector<std::pair<FrameKind, std::string>> frames;
    for (Bytes rest = output; !rest.empty(); rest.remove_prefix(get_frame_size(rest))) {
      const Frame frame = parse_frame(rest.substr(0, get_frame_size(rest))).value();
      frames.emplace_back(frame.kind, frame.payload);
    }
    return frames;
  }

  Simulation simulation{1};
  TestNode client{simulation, 2};
  TestNode server{simulation, 3};
};

TEST_F(RpcTest, ConnectsEveryPairOfCores) {
  for (CoreId source = 0; source < 2; ++source) {
    for (CoreId target = 0; target < 3; ++target) {
      const auto response =
          client.call_peer(server.get_endpoint(target), ControlEcho{"text"}, 1s, source);
      ASSERT_OK(response);
      EXPECT_EQ(response->text, "text");
      EXPECT_EQ(response->serving_core, target);
      EXPECT_EQ(response->source, client.get_endpoint(source));
    }
  }
}

TEST_F(RpcTest, RunsLargeCallInSchedulingClassOfVerb) {
  const std::string text(8_MiB, 'x');
  const auto response = client.call_peer(server.get_endpoint(), BulkEcho{text});
  ASSERT_OK(response);
  EXPECT_TRUE(response->text == text);
  EXPECT_EQ(response->scheduling_class, SchedulingClass::catch_up);
}

TEST_F(RpcTest, DeferredMessageLeavesBeforeTheNextFrameOrAfterItsDelay) {
  const auto defer_notice = [&](uint32_t number) {
    simulation.run_for(2s);  // Until the pings have ended.
    simulation.run_task(client.machine, [&] {
      return client.services[0]
          ->get_peer(server.get_endpoint(), Notice::kVerb.lane)
          .send_deferred_message(Notice::kVerb, 1s, [&](ByteBuffer& output) {
            serialize_into(output, Notice{number});
          });
    });
    simulation.run_for(500ms);
  };
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  defer_notice(1);
  EXPECT_THAT(server.notices, testing::IsEmpty());
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  EXPECT_THAT(server.notices, testing::ElementsAre(1));
  defer_notice(2);
  EXPECT_THAT(server.notices, testing::ElementsAre(1));
  simulation.run_for(600ms);
  EXPECT_THAT(server.notices, testing::ElementsAre(1, 2));
}

TEST_F(RpcTest, ReconnectsAtOnceIfThePeerClosesBeforeItsHandshakeIsSent) {
  simulation.run_task(server.machine, [&] {
    server.services[0]->register_raw_handler(UnregisteredEcho::kVerb, [&](const Responder&, Bytes) {
      server.services[0]->close_connections(client.get_endpoint(), Lane::control);
    });
  });
  EXPECT_EQ(get_error_code(client.call_peer(server.get_endpoint(), UnregisteredEcho{})),
            ErrorCode::connection_failed);
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, ReturnsErrorsOfPeer) {
  const auto response = call_server({.should_fail = true});
  ASSERT_EQ(get_error_code(response), ErrorCode::conflict);
  EXPECT_EQ(response.error().replicas.received, 2);
  EXPECT_EQ(get_error_code(client.call_peer(server.get_endpoint(), UnregisteredEcho{})),
            ErrorCode::not_ready);
  EXPECT_EQ(get_error_code(client.call_peer(server.get_endpoint(3), ControlEcho{})),
            ErrorCode::not_found);
}

TEST_F(RpcTest, IgnoresResponseThatArrivesAfterDeadline) {
  EXPECT_EQ(get_error_code(call_server({"late", 50ms}, 10ms)), ErrorCode::timeout);
  const auto response = call_server({"current", 100ms});
  ASSERT_OK(response);
  EXPECT_EQ(response->text, "current");
}

TEST_F(RpcTest, KeepsConnectionDuringSlowCallAndClosesItWhenIdle) {
  EXPECT_OK(call_server({"slow", 2min}, 3min));
  simulation.run_for(2min);
  EXPECT_EQ(client.read_metric("widecore_rpc_connections"), 0);
  EXPECT_EQ(client.read_metric("widecore_rpc_silence_timeouts_total"), 0);
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, SharesOneConnectionAfterSimultaneousConnect) {
  size_t success_count = 0;
  for (auto [source, target] : {std::pair(&client, &server), std::pair(&server, &client)}) {
    source->machine.spawn_task([&, source, target]() -> Task<> {
      for (int index = 0; index < 100; ++index) {
        success_count +=
            (co_await source->services[0]->call(target->get_endpoint(), ControlEcho{}, kNoDeadline))
                .has_value();
        co_await sleep_for(1s);
      }
    });
  }
  simulation.run_for(101s);
  EXPECT_EQ(success_count, 200);
  EXPECT_EQ(client.read_metric("widecore_rpc_connections"), 1);
}

TEST_F(RpcTest, FailsFastWhileRefusedAndReconnects) {
  ASSERT_OK(call_server());
  server.machine.kill_process();
  const Duration start = simulation.get_elapsed_time();
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(get_error_code(call_server()), ErrorCode::connection_failed);
  }
  EXPECT_LT(simulation.get_elapsed_time() - start, 50ms);
  EXPECT_LE(client.read_metric("widecore_rpc_connection_failures_total"), 3);
  server.start_services();
  simulation.run_for(RpcOptions().max_reconnect_delay);
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, DetectsPartitionAndRecovers) {
  ASSERT_OK(call_server());
  simulation.block_link(server.machine, client.machine);
  const Duration start = simulation.get_elapsed_time();
  EXPECT_EQ(get_error_code(call_server()), ErrorCode::connection_failed);
  EXPECT_LT(simulation.get_elapsed_time() - start, 4s);
  EXPECT_EQ(get_error_code(call_server()), ErrorCode::connection_failed);
  simulation.heal_network();
  simulation.run_for(RpcOptions().max_reconnect_delay);
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, ConnectionOnOneLaneEndsTheBackoffOfTheOthers) {
  const auto is_backing_off = [&] {
    return simulation.run_task(client.machine, [&] {
      return client.services[0]->get_peer(server.get_endpoint(), Lane::control).is_backing_off();
    });
  };
  simulation.partition_machines(client.machine, server.machine);
  for (int attempt = 0; attempt < 8; ++attempt) {
    simulation.run_for(RpcOptions().max_reconnect_delay);
    ASSERT_EQ(get_error_code(call_server()), ErrorCode::connection_failed);
  }
  simulation.heal_network();
  ASSERT_TRUE(is_backing_off());
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  EXPECT_FALSE(is_backing_off());
}

TEST_F(RpcTest, BulkCallSurvivesConnectTimeoutFromBeforeHealing) {
  simulation.partition_machines(client.machine, server.machine);
  EXPECT_EQ(get_error_code(client.call_peer(server.get_endpoint(), BulkEcho{})),
            ErrorCode::connection_failed);
  simulation.heal_network();
  EXPECT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
}

TEST_F(RpcTest, ReplacesStaleConnectionWhenRestartedPeerConnects) {
  ASSERT_OK(call_server());
  server.machine.cut_power();
  server.start_services();
  ASSERT_OK(server.call_peer(client.get_endpoint(), ControlEcho{}));
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, FirstCallOnAnIdleConnectionSurvivesThePeersPowerLoss) {
  ASSERT_OK(call_server());
  server.machine.cut_power();
  simulation.run_for(3s);
  server.start_services();
  EXPECT_OK(call_server());
}

TEST_F(RpcTest, BoundsQueueTowardsPausedPeerAndKeepsOrder) {
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  server.machine.pause_process();
  std::vector<uint32_t> queued_numbers;
  simulation.run_task(client.machine, [&]() -> Task<> {
    for (uint32_t number = 0; number < 1000; ++number) {
      const Notice notice{number, std::string(64_KiB, 'x')};
      if (client.services[0]->send_message(server.get_endpoint(), notice)) {
        queued_numbers.push_back(number);
      }
      co_await sleep_for(1ms);
    }
  });
  EXPECT_GE(queued_numbers.size(), 64);
  EXPECT_LT(queued_numbers.size(), 200);
  EXPECT_EQ(get_error_code(client.call_peer(server.get_endpoint(), BulkEcho{})),
            ErrorCode::overloaded);
  server.machine.resume_process();
  // The control lane does not wait for that backlog.
  EXPECT_OK(call_server());
  simulation.run_for(1s);
  EXPECT_EQ(server.notices, queued_numbers);
}

TEST_F(RpcTest, SendQueuesOfManyPeersShareOneLimit) {
  const TestNode large_server(simulation, 20);
  for (CoreId core = 0; core < large_server.services.size(); ++core) {
    ASSERT_OK(client.call_peer(large_server.get_endpoint(core), BulkEcho{}));
  }
  // The task does not suspend, so the sockets take none of these bytes.
  const size_t queued_bytes = simulation.run_task(client.machine, [&] {
    const Notice notice{1, std::string(64_KiB, 'x')};
    size_t byte_count = 0;
    for (CoreId core = 0; core < large_server.services.size(); ++core) {
      while (client.services[0]->send_message(large_server.get_endpoint(core), notice)) {
        byte_count += notice.padding.size();
      }
    }
    return byte_count;
  });
  const size_t budget_bytes = client.machine.get_options().memory_bytes_per_core;
  EXPECT_LE(queued_bytes, budget_bytes / 3);
}

TEST_F(RpcTest, StalledPeersLeaveAShareOfTheSendQueuesToAHealthyOne) {
  const TestNode large_server(simulation, 20);
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  for (CoreId core = 0; core < large_server.services.size(); ++core) {
    ASSERT_OK(client.call_peer(large_server.get_endpoint(core), BulkEcho{}));
  }
  const Notice notice{1, std::string(64_KiB, 'x')};
  const Notice small_notice{1, std::string(4_KiB, 'x')};
  const auto fill_healthy_queue = [&] {
    int count = 0;
    while (client.services[0]->send_message(server.get_endpoint(), notice)) ++count;
    return count;
  };
  const int count_beside_full_queues = simulation.run_task(client.machine, [&] {
    for (size_t index = 0; index < 1024 * large_server.services.size(); ++index) {
      const CoreId core = index % large_server.services.size();
      std::ignore = client.services[0]->send_message(large_server.get_endpoint(core), small_notice);
    }
    return fill_healthy_queue();
  });
  EXPECT_GE(count_beside_full_queues, 4);
  EXPECT_LT(count_beside_full_queues, 64);
  simulation.run_for(1s);  // The queues drain.
  EXPECT_EQ(simulation.run_task(client.machine, fill_healthy_queue), 64);
}

TEST_F(RpcTest, SendsNoFramesToSilentPeerUntilItAnswers) {
  ASSERT_OK(client.call_peer(server.get_endpoint(), BulkEcho{}));
  server.machine.pause_process();
  // The socket's buffers would take messages beyond max_unsent_bytes.
  const auto count_accepted_messages = [&]() -> Task<int> {
    EXPECT_TRUE(client.services[0]->send_message(server.get_endpoint(), Notice{}));
    co_await sleep_for(1s);
    int count = 0;
    const Notice notice{1, std::string(64_KiB, 'x')};
    for (; client.services[0]->send_message(server.get_endpoint(), notice); ++count) {
      co_await sleep_for(1ms);
    }
    co_return count;
  };
  EXPECT_EQ(simulation.run_task(client.machine, count_accepted_messages), 64);
  simulation.run_for(3s);  // The connection times out.
  EXPECT_EQ(simulation.run_task(client.machine, count_accepted_messages), 64);
  server.machine.resume_process();
  simulation.run_for(1s);
  EXPECT_EQ(std::ranges::count(server.notices, 1), 64);
}

TEST_F(RpcTest, RejectsOtherCluster) {
  TestNode other(simulation, 1, "other");
  const auto response = other.call_peer(server.get_endpoint(), ControlEcho{});
  ASSERT_EQ(get_error_code(response), ErrorCode::invalid_configuration);
  EXPECT_THAT(response.error().message, HasSubstr("cluster_name 'test'"));
}

TEST_F(RpcTest, RejectsInvalidPreambles) {
  ByteBuffer newer_version;
  append_preamble(newer_version, {.min_version = kProtocolVersion + 1, .max_version = 100});
  const std::string garbage(kPreambleSize, 'x');
  for (const auto& [input, expected_code] :
       {std::pair(newer_version.view(), ErrorCode::unsupported_version),
        std::pair(Bytes(garbage), ErrorCode::protocol_error)}) {
    const auto frames = exchange_raw_bytes(input);
    ASSERT_EQ(frames.size(), 1);
    EXPECT_EQ(frames[0].first, FrameKind::reject);
    EXPECT_EQ(parse_error(frames[0].second).code, expected_code);
  }
}

TEST_F(RpcTest, AcceptsNewerPeerAtHighestCommonVersion) {
  ByteBuffer preamble;
  append_preamble(preamble, {.max_version = kProtocolVersion + 1,
                             .cluster_name_hash = compute_hash("test"),
                             .source = client.get_endpoint()});
  const auto frames = exchange_raw_bytes(preamble);
  ASSERT_EQ(frames.size(), 1);
  ASSERT_EQ(frames[0].first, FrameKind::accept);
  EXPECT_EQ(deserialize<Acceptance>(frames[0].second).value().version, kProtocolVersion);
}

TEST_F(RpcTest, RefusesAcceptanceOfVersionThatItDidNotOffer) {
  const Endpoint newer_peer{{server.machine.get_address(), kPort + 1}};
  server.machine.spawn_task([&]() -> Task<> {
    Listener listener = listen_on(newer_peer.address).value();
    Socket socket((co_await listener.accept_connection()).value());
    append_frame(socket.get_output(), {FrameKind::accept}, [](ByteBuffer& output) {
      serialize_into(output, Acceptance{kProtocolVersion + 1, 1});
    });
    co_await sleep_for(1min);
  });
  simulation.run_for(1ms);
  const auto response = client.call_peer(newer_peer, ControlEcho{});
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, HasSubstr("received protocol version"));
}

TEST_F(RpcTest, NeverDeliversDamagedFrame) {
  ByteBuffer valid_input;
  append_preamble(valid_input,
                  {.cluster_name_hash = compute_hash("test"), .source = client.get_endpoint()});
  append_frame(valid_input, {FrameKind::message, Notice::kVerb.id},
               [](ByteBuffer& output) { serialize_into(output, Notice{7}); });
  for (size_t offset = 0; offset < valid_input.size(); ++offset) {
    ByteBuffer input(valid_input.view());
    input.data()[offset] ^= 0x40;
    exchange_raw_bytes(input);
  }
  EXPECT_THAT(server.notices, testing::IsEmpty());
  exchange_raw_bytes(valid_input);
  EXPECT_THAT(server.notices, testing::ElementsAre(7));
}

}  // namespace
}  // namespace widecore::rpc
