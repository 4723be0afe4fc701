#include "base/strong_integer.h"

#include <absl/hash/hash.h>
#include <gtest/gtest.h>

#include <map>
#include <type_traits>
#include <vector>

#include "base/serialization.h"

namespace widecore {
namespace {

using Id = StrongInteger<struct IdTag, IntegerArithmetic::increment>;
using Offset = StrongInteger<struct OffsetTag, IntegerArithmetic::offsets>;

template <typename Left, typename Right>
concept Addable = requires(Left left, Right right) { left + right; };
template <typename Left, typename Right>
concept Subtractable = requires(Left left, Right right) { left - right; };
template <typename Left, typename Right>
concept Comparable = requires(Left left, Right right) { left == right; };

static_assert(sizeof(Id) == sizeof(uint64_t) && std::is_trivially_copyable_v<Id>);
static_assert(!std::is_convertible_v<uint64_t, Id> && !std::is_constructible_v<uint64_t, Id>);
static_assert(!std::is_constructible_v<Id, Offset>);
static_assert(!Comparable<Id, Offset> && !Comparable<Id, uint64_t>);
static_assert(!Addable<Id, uint64_t> && !Subtractable<Id, Id>);
static_assert(!Addable<Offset, Offset> && !Subtractable<Offset, Id>);

TEST(StrongIntegerTest, ComparesByValue) {
  EXPECT_EQ(Id(), Id(0));
  EXPECT_LT(Id(1), Id(2));
  EXPECT_EQ(std::numeric_limits<Id>::max(), Id(UINT64_MAX));
}

TEST(StrongIntegerTest, Increments) {
  Id id(5);
  EXPECT_EQ(id++, Id(5));
  EXPECT_EQ(++id, Id(7));
  EXPECT_EQ(id.get_next(), Id(8));
  EXPECT_EQ(id.get_value(), 7U);
}

TEST(StrongIntegerTest, AddsAndSubtractsCounts) {
  EXPECT_EQ(Offset(5) + 3, Offset(8));
  EXPECT_EQ(Offset(5) - 3, Offset(2));
  EXPECT_EQ(Offset(5) - Offset(3), 2U);
  Offset offset(5);
  offset += 3;
  EXPECT_EQ(offset, Offset(8));
}

TEST(StrongIntegerTest, HasTheHashAndTextOfItsValue) {
  EXPECT_EQ(std::hash<Id>()(Id(42)), std::hash<uint64_t>()(42));
  EXPECT_EQ(absl::Hash<Id>()(Id(42)), absl::Hash<uint64_t>()(42));
  EXPECT_EQ(fmt::format("{0} {0:04x}", Id(42)), "42 002a");
}

TEST(StrongIntegerTest, HasTheSerializedFormOfItsValue) {
  using Values = std::map<uint64_t, std::vector<uint64_t>>;
  using Integers = std::map<Id, std::vector<Offset>>;
  const Integers integers{{Id(1), {Offset(0), Offset(UINT64_MAX)}}};
  const ByteBuffer expected = serialize(Values{{1, {0, UINT64_MAX}}});

  EXPECT_EQ(Bytes(serialize(integers)), Bytes(expected));
  EXPECT_EQ(deserialize<Integers>(expected).value(), integers);
  EXPECT_FALSE(deserialize<Id>("short"));
}

}  // namespace
}  // namespace widecore
