#include "fuzz/damaged_store.h"
#include "fuzz/seed_corpus.h"
#include "storage/sstable/sstable_index.h"

// An input that starts with the magic string of an SSTable index is one that has passed its
// checksum. Any other is a list of edits to SSTables and their manifest.
namespace widecore::storage {
namespace {

std::string encode_sample_index() {
  constexpr int kShift = SSTableIndex::kFlagBits;
  SSTableIndex index;
  index.last_token = 30;
  index.data_size = 400;
  index.first_tokens = {10, 20, 20, 25};
  index.offsets_and_flags = {kHasSeveralTokens, 100 << kShift | kIsRowBlock | kContinuesLastToken,
                             200 << kShift | kIsRowBlock | kContinuesLastToken,
                             300 << kShift | kHasSeveralTokens};
  index.large_partitions = {{.token = 20, .row_blocks = {1, 3}}};
  index.filter = BloomFilter::create_empty(1, 1);
  index.append_string("key");
  index.append_string("boundary");
  index.max_timestamps = {1000};
  index.max_purge_times = {100, 200};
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
  widecore::write_seed(std::string(32, '\1'));
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace widecore;
  const Bytes input(data, size);
  if (!input.starts_with("WCSST")) {
    static storage::DamagedStore store("sstables");
    store.check_damage(input);
  } else if (const auto index = storage::SSTableIndex::decode_from(input)) {
    storage::check_lookups(*index);
  }
  return 0;
}
