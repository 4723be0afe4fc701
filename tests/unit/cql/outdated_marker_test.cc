#include <gtest/gtest-spi.h>

#include "cql/statement_id.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

constexpr std::string_view kDriverName = "Apache Cassandra Node.js Driver";
constexpr std::string_view kUpdate = "UPDATE t SET v = ? WHERE k = 1";

// Models the Node.js driver, which shares the marker types of a statement between all connections.
class OutdatedMarkerTest : public QueryTest {
 protected:
  static constexpr int kFieldCount = 2;

  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({"CREATE TYPE point (x int)",
                        "CREATE TABLE t (k int PRIMARY KEY, v frozen<point>)",
                        "ALTER TYPE point ADD y int"});
    session_.statement_id_kind = select_statement_id_kind(kDriverName);
    session_.marker_refresh = MarkerRefresh(kDriverName);
    id_ = prepare_statement(kUpdate).statement_id;
    ASSERT_EQ(write_point(0, /*is_batch=*/false), std::nullopt);
  }

  // After Unprepared, the driver encodes an EXECUTE again, but not a BATCH.
  std::optional<ErrorCode> write_point(int coordinate, bool is_batch) {
    constexpr int kMaxAttemptCount = 5;
    const int initial_field_count = known_field_count_;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      std::string value;
      for (int index = 0; index < (is_batch ? initial_field_count : known_field_count_); ++index) {
        value += encode_integer(4) + encode_integer(coordinate);
      }
      protocol::BatchRequest batch;
      batch.entries.push_back({true, id_, {Value(value)}});
      const std::optional<ErrorCode> code = get_error_code(
          is_batch ? send_request(batch)
                   : send_request(protocol::ExecuteRequest{id_, {.values = {Value(value)}}}));
      if (code != ErrorCode::unprepared) return code;
      prepare_statement(kUpdate);
      known_field_count_ = kFieldCount;
    }
    return ErrorCode::unprepared;
  }

  // Has the effect of a PREPARE on a node that has missed the ALTER TYPE.
  void load_earlier_type() { known_field_count_ = kFieldCount - 1; }

 private:
  std::string id_;
  int known_field_count_ = kFieldCount;
};

TEST_F(OutdatedMarkerTest, ExecuteLoadsTheCurrentTypeAgain) {
  for (const int coordinate : {1, 2}) {
    load_earlier_type();
    EXPECT_EQ(write_point(coordinate, /*is_batch=*/false), std::nullopt);
  }
  EXPECT_EQ(select_rows("SELECT v FROM t"), "{'x': 2, 'y': 2}");
}

TEST_F(OutdatedMarkerTest, BatchFailsOnlyOnce) {
  load_earlier_type();
  EXPECT_EQ(write_point(1, /*is_batch=*/true), ErrorCode::invalid_argument);
  EXPECT_EQ(write_point(1, /*is_batch=*/true), std::nullopt);
  EXPECT_EQ(select_rows("SELECT v FROM t"), "{'x': 1, 'y': 1}");
}

TEST_F(OutdatedMarkerTest, EqualValuesFailOnlyOnce) {
  load_earlier_type();
  EXPECT_EQ(write_point(1, /*is_batch=*/false), std::nullopt);
  load_earlier_type();
  EXPECT_EQ(write_point(1, /*is_batch=*/false), ErrorCode::invalid_argument);
  EXPECT_EQ(write_point(1, /*is_batch=*/false), std::nullopt);
}

// A replica has missed a RENAME that timed out, and has given the driver the earlier field name.
// The driver finds no value under that name.
class OutdatedFieldNameTest : public OutdatedMarkerTest {
 protected:
  static constexpr int32_t kNullSize = -1;
  static constexpr int32_t kUndefinedSize = -2;

  void SetUp() override {
    OutdatedMarkerTest::SetUp();
    execute_as_previous_release({"ALTER TYPE point RENAME x TO w"});
    ASSERT_EQ(write_point(0, /*is_batch=*/false), std::nullopt);
  }

  std::optional<ErrorCode> send_batch(int32_t renamed_field_size) {
    const std::string id = prepare_statement(kUpdate).statement_id;
    const std::string value = encode_integer(renamed_field_size) + encode_integer(kNullSize);
    protocol::BatchRequest batch;
    batch.entries.push_back({true, id, {Value(value)}});
    const std::string null_value = encode_integer(kNullSize) + encode_integer(kNullSize);
    batch.entries.push_back({true, id, {Value(null_value)}});
    return get_error_code(send_request(batch));
  }
};

TEST_F(OutdatedFieldNameTest, BatchLoadsTheCurrentNameAndDelaysNoExplicitNull) {
  EXPECT_EQ(send_batch(kUndefinedSize), ErrorCode::unprepared);
  EXPECT_EQ(send_batch(kUndefinedSize), ErrorCode::invalid_argument);
  EXPECT_EQ(select_rows("SELECT v FROM t"), "{'w': 0, 'y': 0}");
  EXPECT_EQ(send_batch(kNullSize), std::nullopt);
}

}  // namespace
}  // namespace widecore::cql
