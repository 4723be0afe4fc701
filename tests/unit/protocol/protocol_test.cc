#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "protocol/error.h"
#include "protocol/event.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "protocol/request.h"
#include "protocol/result_message.h"

namespace widecore::protocol {
namespace {

using namespace std::literals;

// Checks the header of the only frame in `frame` and returns its body.
Bytes get_body(Bytes frame, Opcode expected_opcode) {
  const FrameHeader header = decode_frame_header(frame);
  EXPECT_EQ(header.opcode, expected_opcode);
  EXPECT_EQ(header.body_size, frame.size() - kFrameHeaderSize);
  return frame.substr(kFrameHeaderSize);
}

ExecuteRequest make_execute_request() {
  return {"id",
          {.consistency = ConsistencyLevel::quorum,
           .skip_metadata = true,
           .page_size = 100,
           .paging_state = "state",
           .default_timestamp = 7,
           .values = {Value("a"sv), Value(), Value::make_unset(), Value(""sv)}}};
}

BatchRequest make_batch_request() {
  return {.type = BatchType::logged,
          .entries = {{true, "id", {Value("a"sv)}}, {false, "DELETE", {}}},
          .consistency = ConsistencyLevel::all,
          .default_timestamp = -5};
}

PreparedResult make_prepared_result() {
  const std::string map_type = "\x00\x21\x00\x0d\x00\x20\x00\x09"s;
  return {"id",
          {{"ks", "a", "key", "\x00\x02"s}, {"ks", "b", "attributes", map_type}},
          {1, 0},
          {{"ks", "a", "attributes", map_type}}};
}

TEST(RequestTest, ExecuteMatchesTheSpecifiedLayout) {
  ByteBuffer frame;
  append_request_frame(frame, 0x0102, make_execute_request());
  EXPECT_EQ(format_hex(frame),
            "040001020a0000002f"
            "00026964"
            "00042f"
            "00040000000161fffffffffffffffe00000000"
            "00000064"
            "000000057374617465"
            "0000000000000007");

  ExecuteRequest request;
  ASSERT_TRUE(decode_request(get_body(frame, Opcode::execute), request));
  const QueryParameters& parameters = request.parameters;
  EXPECT_EQ(request.statement_id, "id");
  EXPECT_EQ(parameters.consistency, ConsistencyLevel::quorum);
  EXPECT_TRUE(parameters.skip_metadata);
  EXPECT_EQ(parameters.page_size, 100);
  EXPECT_EQ(parameters.paging_state, "state");
  EXPECT_EQ(parameters.default_timestamp, 7);
  ASSERT_EQ(parameters.values.size(), 4);
  EXPECT_EQ(parameters.values[0].get_bytes(), "a");
  EXPECT_TRUE(parameters.values[1].is_null());
  EXPECT_TRUE(parameters.values[2].is_unset());
  EXPECT_TRUE(parameters.values[3].has_bytes());
}

TEST(RequestTest, QueryKeepsValueNames) {
  ByteBuffer frame;
  append_request_frame(frame, 1,
                       QueryRequest{"SELECT", {.values = {Value("v"sv)}, .value_names = {"name"}}});
  QueryRequest request;
  ASSERT_TRUE(decode_request(get_body(frame, Opcode::query), request));
  EXPECT_EQ(request.text, "SELECT");
  EXPECT_THAT(request.parameters.value_names, testing::ElementsAre("name"));
  EXPECT_EQ(request.parameters.values[0].get_bytes(), "v");
}

TEST(RequestTest, BatchRoundTrips) {
  ByteBuffer frame;
  append_request_frame(frame, 1, make_batch_request());
  BatchRequest request;
  ASSERT_TRUE(decode_request(get_body(frame, Opcode::batch), request));
  ByteBuffer reencoded;
  append_request_frame(reencoded, 1, request);
  EXPECT_EQ(reencoded.view(), frame.view());
  EXPECT_EQ(request.entries[1].statement, "DELETE");
  EXPECT_EQ(request.default_timestamp, -5);
}

template <typename Request>
void expect_truncations_to_fail(const Request& original) {
  ByteBuffer frame;
  append_request_frame(frame, 1, original);
  const Bytes body = frame.view().substr(kFrameHeaderSize);
  for (size_t size = 0; size < body.size(); ++size) {
    Request request;
    const Result<> result = decode_request(body.substr(0, size), request);
    ASSERT_FALSE(result) << size;
    EXPECT_EQ(result.error().code, ErrorCode::protocol_error);
  }
}

TEST(RequestTest, EveryTruncationIsAProtocolError) {
  expect_truncations_to_fail(make_execute_request());
  expect_truncations_to_fail(make_batch_request());
  expect_truncations_to_fail(PrepareRequest{"SELECT"});
}

TEST(RequestTest, UnknownConsistencyIsRejected) {
  ExecuteRequest request;
  EXPECT_FALSE(decode_request("\x00\x00\x00\x0b\x00"sv, request));
}

TEST(ResultTest, RowsRoundTrip) {
  const std::vector<ColumnSpec> columns = make_prepared_result().result_columns;
  for (const bool skip_metadata : {false, true}) {
    ByteBuffer body;
    RowsMetadata(columns).append_rows_prefix(body, skip_metadata, "next");
    append_int(body, 2);
    append_value(body, "first"sv);
    append_value(body, Value());
    const Result<RowsResult> rows = decode_rows_result(body);
    ASSERT_TRUE(rows);
    EXPECT_EQ(rows->columns, skip_metadata ? std::vector<ColumnSpec>() : columns);
    EXPECT_EQ(rows->paging_state, "next");
    EXPECT_EQ(rows->row_count, 2);
    ByteReader reader(rows->values);
    EXPECT_EQ(read_value(reader).get_bytes(), "first");
    EXPECT_TRUE(read_value(reader).is_null());
  }
}

TEST(ResultTest, PreparedRoundTripsAndSurvivesCorruption) {
  ByteBuffer body;
  append_prepared_result(body, make_prepared_result());
  EXPECT_EQ(decode_prepared_result(body).value(), make_prepared_result());
  EXPECT_FALSE(decode_rows_result(body));

  Random random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    std::string corrupted(body.view());
    corrupted[random.draw_below(corrupted.size())] = static_cast<char>(random());
    const Result<PreparedResult> result = decode_prepared_result(corrupted);
    if (!result) continue;
    EXPECT_THAT(result->partition_key_indexes,
                testing::Each(testing::Lt(result->bind_columns.size())));
  }
}

TEST(ErrorTest, WriteTimeoutMatchesTheSpecifiedLayout) {
  ByteBuffer frame;
  append_error_frame(frame, 1, {ErrorCode::timeout, "t", {.required = 2, .received = 1}},
                     {.operation = OperationKind::write, .consistency = ConsistencyLevel::quorum});
  const Bytes body = get_body(frame, Opcode::error);
  EXPECT_EQ(format_hex(body), "0000110000017400040000000100000002000653494d504c45");
  const Error error = decode_error(body);
  EXPECT_EQ(error.code, ErrorCode::timeout);
  EXPECT_EQ(error.replicas.required, 2);
  EXPECT_EQ(error.replicas.received, 1);
}

Error transmit_error(const Error& error, OperationKind operation) {
  ByteBuffer frame;
  append_error_frame(frame, 1, error, {.operation = operation, .accepts_rate_limit_error = true});
  return decode_error(get_body(frame, Opcode::error));
}

TEST(ErrorTest, WriteThatMayBeAppliedIsNeverDenied) {
  for (uint8_t index = 0; index <= std::to_underlying(ErrorCode::function_failure); ++index) {
    const Error error{static_cast<ErrorCode>(index), "f() failed", {}, WriteOutcome::unknown};
    for (const OperationKind operation :
         {OperationKind::write, OperationKind::unlogged_batch, OperationKind::batch_log}) {
      EXPECT_THAT(transmit_error(error, operation).code,
                  testing::AnyOf(ErrorCode::timeout, ErrorCode::replica_failure));
    }
    EXPECT_EQ(transmit_error(error, OperationKind::logged_batch).code, ErrorCode::timeout);
  }
  EXPECT_EQ(transmit_error({ErrorCode::overloaded}, OperationKind::write).code,
            ErrorCode::overloaded);
}

TEST(ErrorTest, UnavailableHasFewerLiveReplicasThanRequired) {
  const Error uncounted = transmit_error({ErrorCode::unavailable}, OperationKind::other);
  EXPECT_EQ(uncounted.replicas.required, 1);
  EXPECT_EQ(uncounted.replicas.received, 0);
  const Error counted = transmit_error({ErrorCode::unavailable, "", {.required = 3, .received = 2}},
                                       OperationKind::read);
  EXPECT_EQ(counted.replicas.required, 3);
  EXPECT_EQ(counted.replicas.received, 2);
}

TEST(ErrorTest, RateLimitErrorNeedsNegotiation) {
  for (const bool is_accepted : {false, true}) {
    ByteBuffer frame;
    append_error_frame(frame, 1, {ErrorCode::rate_limited},
                       {.accepts_rate_limit_error = is_accepted});
    EXPECT_EQ(decode_error(get_body(frame, Opcode::error)).code,
              is_accepted ? ErrorCode::rate_limited : ErrorCode::invalid_configuration);
  }
}

TEST(ErrorTest, MessageIsValidUtf8) {
  ByteBuffer frame;
  append_error_frame(frame, 1, {ErrorCode::syntax_error, "\xc3\xa9 \xff \xed\xa0\x80 \xe2\x82"});
  EXPECT_EQ(decode_error(get_body(frame, Opcode::error)).message, "\xc3\xa9 ? \?\?\? \?\?");
}

TEST(EventTest, EventsRoundTrip) {
  for (const ServerEvent& event : std::vector<ServerEvent>{
           NodeChange{NodeChangeType::down, "\x7f\x00\x00\x01"s, 9042},
           NodeChange{NodeChangeType::added, std::string(16, 'a'), 1},
           SchemaEvent{SchemaEvent::Change::dropped, SchemaEvent::Target::table, "ks", "t"},
           SchemaEvent{SchemaEvent::Change::created, SchemaEvent::Target::keyspace, "ks"}}) {
    ByteBuffer frame;
    append_event_frame(frame, event);
    EXPECT_EQ(decode_event(get_body(frame, Opcode::event)).value(), event);
  }
}

TEST(HandshakeTest, OptionsRoundTrip) {
  ByteBuffer frame;
  const ShardingInfo sharding{2, 3, 12, 19042};
  append_supported_frame(frame, 0, {sharding, kRateLimitErrorCode});
  const SupportedOptions supported = decode_supported(get_body(frame, Opcode::supported)).value();
  EXPECT_EQ(supported.sharding, sharding);
  EXPECT_EQ(supported.rate_limit_error_code, 61440);

  frame.clear();
  append_startup_frame(
      frame, 0, {.uses_lz4 = true, .accepts_rate_limit_error = true, .driver_name = "driver"});
  const StartupOptions startup = decode_startup(get_body(frame, Opcode::startup)).value();
  EXPECT_TRUE(startup.uses_lz4 && startup.accepts_rate_limit_error);
  EXPECT_EQ(startup.driver_name, "driver");
  EXPECT_FALSE(decode_startup("\x00\x00"sv));
}

TEST(FrameTest, SplitsWarningsAndCustomPayload) {
  ByteBuffer body;
  append_string_list(body, {"warning"});
  append_custom_payload(body, "key", "value");
  body.append("message");
  const FrameHeader header{kResponseVersion, kWarningFlag | kCustomPayloadFlag};
  const FrameBody parts = split_frame_body(header, body).value();
  EXPECT_EQ(parts.message, "message");
  EXPECT_EQ(find_custom_payload_value(parts.custom_payload, "key"), "value");
  EXPECT_EQ(find_custom_payload_value(parts.custom_payload, "other"), std::nullopt);
  EXPECT_FALSE(split_frame_body(header, body.view().substr(0, 14)));
}

TEST(FrameTest, Lz4RoundTripsWithinTheSizeLimit) {
  const std::string body(10'000, 'x');
  ByteBuffer compressed;
  compress_body(body, compressed);
  EXPECT_LT(compressed.size(), 100);
  ByteBuffer output;
  ASSERT_TRUE(decompress_body(compressed, body.size(), output));
  EXPECT_EQ(output.view(), body);
  EXPECT_FALSE(decompress_body(compressed, body.size() - 1, output));
  EXPECT_FALSE(decompress_body(compressed.view().substr(0, 10), body.size(), output));
}

}  // namespace
}  // namespace widecore::protocol
