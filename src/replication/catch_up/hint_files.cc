#include "replication/catch_up/hint_files.h"

#include "replication/catch_up/log_replay.h"

namespace widecore::replication {
namespace {

constexpr Duration kFlushInterval = 250ms;
constexpr size_t kBatchBytes = 32_KiB;
// A chunk is a uint32 size, a CRC32C and the writes, padded to kDiskAlignment.
constexpr size_t kChunkHeaderSize = 8;

}  // namespace

HintFiles::HintFiles(CoordinatorContext& context) : context_(context) {
  if (context.options.uses_hint_files) spawn(SchedulingClass::catch_up, run_service());
}

std::string HintFiles::get_path(NodeId peer, std::string_view state) const {
  return fmt::format("{}/hints-{}.{}", context_.store.get_directory(), peer, state);
}

Task<> HintFiles::run_service() {
  while (true) {
    co_await sleep_for(kFlushInterval);
    for (size_t index = 0; index < context_.cluster.get_metadata()->get_nodes().size(); ++index) {
      const auto peer = static_cast<NodeId>(index);
      static_cast<void>(co_await flush_buffer(peer));
      if (!context_.cluster.is_node_up(peer) || replaying_peers_.contains(peer)) continue;
      if ((co_await check_path_exists(get_path(peer, "sealed"))).value_or(true) ||
          co_await rename_file(get_path(peer, "open"), get_path(peer, "sealed"))) {
        replaying_peers_.insert(peer);
        spawn(replay_file(peer));
      }
    }
  }
}

Task<Result<>> HintFiles::flush_buffer(NodeId peer) {
  const ByteBuffer writes = std::move(buffers_[peer]);
  if (writes.empty()) co_return {};
  const std::string path = get_path(peer, "open");
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_path_exists(path));
  CO_ASSIGN_OR_RETURN(File file,
                      co_await open_file(path, exists ? OpenMode::read_write : OpenMode::create));
  if (!exists) CO_RETURN_IF_ERROR(co_await sync_directory(context_.store.get_directory()));
  AlignedBuffer chunk(align_up(kChunkHeaderSize + writes.size(), kDiskAlignment));
  std::ranges::fill(chunk.span(), 0);
  store_little_endian<uint32_t>(chunk.data(), writes.size());
  store_little_endian(chunk.data() + 4, compute_crc32c(writes));
  std::ranges::copy(writes.view(), chunk.data() + kChunkHeaderSize);
  co_return co_await file.write_synced_at(align_up(file.get_size(), kDiskAlignment), chunk.view());
}

Task<> HintFiles::replay_file(NodeId peer) {
  const std::string path = get_path(peer, "sealed");
  const Result<File> file = co_await open_file(path, OpenMode::read_only);
  if (file && co_await send_chunks(peer, *file)) static_cast<void>(co_await remove_file(path));
  replaying_peers_.erase(peer);
}

Task<Result<>> HintFiles::send_chunks(NodeId peer, const File& file) {
  const auto metadata = context_.cluster.get_metadata();
  for (uint64_t offset = 0; offset < file.get_size();) {
    CO_ASSIGN_OR_RETURN(const AlignedBuffer header,
                        co_await file.read_at(offset, kChunkHeaderSize));
    const auto size = load_little_endian<uint32_t>(header.data());
    const Result<AlignedBuffer> writes = co_await file.read_at(offset + kChunkHeaderSize, size);
    if (!writes ||
        compute_crc32c(writes->view()) != load_little_endian<uint32_t>(header.data() + 4)) {
      context_.deliveries.mark_for_repair(peer);
      offset += kDiskAlignment;
      continue;
    }
    offset += align_up(kChunkHeaderSize + size, kDiskAlignment);
    for (ByteReader reader(writes->view()); !reader.is_at_end();) {
      std::map<CoreId, ByteBuffer> batches;
      const size_t start_size = reader.get_remaining().size();
      while (!reader.is_at_end() && start_size - reader.get_remaining().size() < kBatchBytes) {
        ReplicatedWrite write = read_replicated_write(reader);
        write.metadata.stamp.is_replayed = true;
        append_replicated_write(batches[metadata->get_owning_core(peer, write.mutation.key.token)],
                                write);
        context_.metrics.replayed_writes.increment();
        co_await yield_if_needed();
      }
      for (const auto& [core, batch] : batches) {
        CO_ASSIGN_OR_RETURN(const uint32_t refused_count,
                            co_await send_replayed_writes(
                                context_, {metadata->get_node(peer).address, core}, batch));
        if (refused_count != 0) context_.deliveries.mark_for_repair(peer);
      }
    }
  }
  co_return {};
}

}  // namespace widecore::replication
