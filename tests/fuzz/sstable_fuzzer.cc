#include "fuzz/damaged_store.h"
#include "fuzz/seed_corpus.h"
#include "storage/sstable/block_codec.h"
#include "storage/sstable/sstable_index.h"

// An input that starts with the magic string of an SSTable index is one that has passed its
// checksum, and so is a compressed block after kBlockPrefix. Any other is a list of edits to
// SSTables and their manifest.
namespace widecore::storage {
namespace {

// The next byte selects the codec.
constexpr Bytes kBlockPrefix = "BLOCK";

Compression select_codec(char selector) {
  return selector % 2 == 0 ? Compression::lz4 : Compression::zstd;
}

std::string encode_sample_block(char selector) {
  BlockCodec codec;
  const std::string payload = std::string(100, 'a') + "some literals" + std::string(100, 'b');
  return std::string(kBlockPrefix) + selector +
         std::string(codec.compress_payload(select_codec(selector), payload, payload.size()));
}

// Whatever decompresses must survive a round trip.
void check_block(Bytes input) {
  static BlockCodec codec;
  const Compression compression = select_codec(input[0]);
  ByteBuffer payload;
  if (!codec.decompress_payload(compression, input.substr(1), payload)) return;
  ByteBuffer copy;
  const Bytes compressed = codec.compress_payload(compression, payload, SIZE_MAX);
  WIDECORE_ASSERT(codec.decompress_payload(compression, compressed, copy));
  WIDECORE_ASSERT(copy.view() == payload.view());
}

std::string encode_sample_index() {
  constexpr int kShift = SSTableIndex::kFlagBits;
  SSTableIndex index;
  index.last_token = 30;
  index.data_size = 400;
  index.compression = Compression::lz4;
  index.saved_size = 100;
  index.first_tokens = {10, 20, 20, 25};
  index.offsets_and_flags = {kHasSeveralTokens, 100 << kShift | kIsRowBlock | kContinuesLastToken,
                             200 << kShift | kIsRowBlock | kContinuesLastToken,
                             300 << kShift | kHasSeveralTokens | kIsCompressed};
  index.large_partitions = {{.token = 20, .row_blocks = {1, 3}}};
  index.filter = BloomFilter::create_empty(1, 1);
  index.append_string("key");
  index.append_string("boundary");
  index.max_timestamps = {1000};
  index.max_purge_times = {100, 200};
  index.block_max_timestamps = {900, 1000};
  ByteBuffer header;
  std::string encoded;
  for (const Bytes part : index.encode_parts(header)) encoded += part;
  WIDECORE_ASSERT(SSTableIndex::decode_from(encoded));
  return encoded;
}

// Every lookup in an accepted index must stay within the index and within the file's data.
void check_lookups(const SSTableIndex& index) {
  std::vector<Token> tokens = index.first_tokens;
  tokens.insert(tokens.end(), {kMinToken, 0, index.last_token, kMaxToken});
  for (const Token token : tokens) {
    std::ignore = index.filter.may_contain(token);
    std::ignore = index.find_next_token(token);
    WIDECORE_ASSERT(index.get_size(index.find_blocks({token, token})) <= index.data_size);
  }
  for (const LargePartition& partition : index.large_partitions) {
    const Bytes key = index.get_string(partition.key_string);
    std::ignore = index.find_large_partition(partition.token, key);
    const BlockIndex block = index.find_row_block(partition, key, /*is_before=*/false);
    std::ignore = index.get_position_range(partition, block);
    WIDECORE_ASSERT(index.get_size({partition.row_blocks.first - 1, block + 1}) <= index.data_size);
  }
}

}  // namespace
}  // namespace widecore::storage

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  widecore::write_seed(widecore::storage::encode_sample_index());
  for (const char selector : {0, 1})
    widecore::write_seed(widecore::storage::encode_sample_block(selector));
  widecore::write_seed(std::string(32, '\1'));
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace widecore;
  const Bytes input(data, size);
  if (input.starts_with(storage::kBlockPrefix) && size > storage::kBlockPrefix.size()) {
    storage::check_block(input.substr(storage::kBlockPrefix.size()));
  } else if (!input.starts_with("WCSST")) {
    static storage::DamagedStore store("sstables");
    store.check_damage(input);
  } else if (const auto index = storage::SSTableIndex::decode_from(input)) {
    storage::check_lookups(*index);
  }
  return 0;
}
