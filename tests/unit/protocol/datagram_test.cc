#include "protocol/datagram.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace widecore::protocol {
namespace {

std::string make_datagram(uint32_t sequence, uint8_t index, uint8_t count, size_t payload_size) {
  ByteBuffer datagram;
  append_big_endian<uint64_t>(datagram, 7);
  append_big_endian(datagram, sequence);
  append_big_endian(datagram, index);
  append_big_endian(datagram, count);
  return std::string(datagram.view()) + std::string(payload_size, static_cast<char>('a' + index));
}

TEST(DatagramTest, MalformedFragmentsAreRejected) {
  EXPECT_TRUE(parse_fragment(make_datagram(0, 0, 1, 0)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 0, 1, 0).substr(1)));
  EXPECT_FALSE(parse_fragment(make_datagram(kMaxDatagramSequence, 0, 1, 0)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 0, 0, 0)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 2, 2, 1)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 0, 2, kMaxFragmentSize - 1)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 0, 1, kMaxFragmentSize + 1)));
  EXPECT_FALSE(parse_fragment(make_datagram(0, 0, kMaxDatagramRunLength + 1, kMaxFragmentSize)));
}

TEST(DatagramTest, AssemblerAcceptsAnyOrderAndDuplicates) {
  const std::string datagrams[] = {make_datagram(0, 0, 3, kMaxFragmentSize),
                                   make_datagram(0, 1, 3, kMaxFragmentSize),
                                   make_datagram(0, 2, 3, 5)};
  const std::string expected =
      std::string(kMaxFragmentSize, 'a') + std::string(kMaxFragmentSize, 'b') + "ccccc";
  Random random(1);
  FragmentAssembler assembler;
  for (int round = 0; round < 100; ++round) {
    // A fragment with another count must not leave a gap in the message.
    EXPECT_FALSE(assembler.add_fragment(*parse_fragment(make_datagram(0, 1, 2, 1))));
    for (std::set<size_t> indexes; indexes.size() < 3;) {
      const size_t index = *indexes.insert(random.draw_below(3)).first;
      const std::optional<Bytes> message =
          assembler.add_fragment(*parse_fragment(datagrams[index]));
      EXPECT_EQ(message, indexes.size() == 3 ? std::optional<Bytes>(expected) : std::nullopt);
    }
  }
}

TEST(DatagramTest, ReplayWindowMatchesASet) {
  Random random(1);
  ReplayWindow window;
  std::set<uint32_t> accepted;
  for (int step = 0; step < 100'000; ++step) {
    const uint32_t highest = accepted.empty() ? 0 : *accepted.rbegin();
    const uint32_t sequence = random.draw_bool(0.01)
                                  ? highest + random.draw_below(200)
                                  : highest + 2 - random.draw_below(std::min(highest + 3, 100U));
    const bool is_new = !accepted.contains(sequence) && sequence + 64 > highest;
    ASSERT_EQ(window.is_new(sequence), is_new) << "sequence=" << sequence;
    if (!is_new) continue;
    window.record_sequence(sequence);
    accepted.insert(sequence);
  }
}

TEST(DatagramTest, GrantSurvivesEncodingAndTruncationIsAnError) {
  const ChannelGrant grant{19042, UINT64_MAX, std::string(kChannelSecretsSize, 's'), {3, 32767}};
  ByteBuffer frame;
  append_grant_frame(frame, 1, grant);
  const Bytes body = frame.view().substr(kFrameHeaderSize);
  const ChannelGrant copy = decode_grant(body).value();
  EXPECT_EQ(std::tie(copy.port, copy.token, copy.secrets, copy.pending_streams),
            std::tie(grant.port, grant.token, grant.secrets, grant.pending_streams));
  for (size_t size = 0; size < body.size(); ++size)
    EXPECT_FALSE(decode_grant(body.substr(0, size)));
}

}  // namespace
}  // namespace widecore::protocol
