#include "cql/execution/paging_state.h"

#include <vector>

#include "model/key_codec.h"

namespace widecore::cql {
namespace {

constexpr char kFormatVersion = 1;

bool is_valid_state(const PagingState& state, const TableSchema& table) {
  std::vector<Bytes> components(table.partition_key_count);
  if (state.partition_key.empty() || state.partition_key.size() > kMaxKeySize ||
      !split_partition_key(state.partition_key, components) || state.remaining_limit == 0) {
    return false;
  }
  if (state.is_partition_finished) return true;
  const Bytes suffix =
      state.boundary.substr(get_prefix(state.boundary, table.clustering_count).size());
  return state.remaining_partition_limit != 0 && (suffix.empty() || suffix == kMaxPosition);
}

}  // namespace

ByteBuffer encode_paging_state(const PagingState& state) {
  ByteBuffer output;
  output.push_back(kFormatVersion);
  serialize_into(output, state);
  return output;
}

Result<PagingState> decode_paging_state(Bytes input, const TableSchema& table) {
  if (!input.starts_with(kFormatVersion)) return make_paging_state_error();
  Result<PagingState> state = deserialize<PagingState>(input.substr(1));
  if (!state || !is_valid_state(*state, table)) return make_paging_state_error();
  return state;
}

std::unexpected<Error> make_paging_state_error() {
  return make_error(ErrorCode::protocol_error, "the paging state does not belong to this query");
}

}  // namespace widecore::cql
