#include "client/datagram_channel.h"

#include <algorithm>

#include "base/assert.h"

namespace widecore::client {
namespace {

// After this long without a response, the server is asked whether the request was lost. The timeout
// follows the latency, because TCP would double the packets of a lookup just when the network is
// short of them.
constexpr Duration kMinResponseTimeout = 20ms;
constexpr Duration kMaxResponseTimeout = 1s;
constexpr int kTimeoutPerTailLatency = 4;
constexpr int kTimeoutPerPeakLatency = 2;
constexpr int kPeakLatencySampleCount = 16;
// A channel that has lost at most one of this many requests needs no backoff.
constexpr uint32_t kRequestsPerToleratedLoss = 16;
// Responses that take longer than this arrive spread out, so more of them may be in transit than
// the socket can buffer at once.
constexpr Duration kMaxBurstLatency = 4ms;
// After losses, a refusal or an unanswered probe, the connection carries all requests for a while.
// A network that drops packets or an overloaded server thus gets the flow control of TCP.
constexpr Duration kMinBackoffDelay = 100ms;
constexpr Duration kMaxBackoffDelay = 30s;
// A channel that has carried this many requests is backed off as if for the first time.
constexpr uint32_t kStableRequestCount = 128;
// Requests that are closer together share TCP sends, which is cheaper than a datagram for each.
constexpr Duration kMinMeanRequestGap = 1ms;
constexpr Duration kMaxRequestGap = 8 * kMinMeanRequestGap;
// The kernel memory of a typical response of two datagrams.
constexpr size_t kBufferBytesPerResponse = 8_KiB;

}  // namespace

std::shared_ptr<DatagramSocketPool::SharedSocket> DatagramSocketPool::find_or_open_socket(
    const IpAddress& address) {
  std::shared_ptr<SharedSocket> shared = sockets_[address].lock();
  if (shared && shared->socket->is_open()) return shared;
  Result<std::unique_ptr<DatagramSocket>> socket = DatagramSocket::open({address, 0});
  if (!socket) return nullptr;
  sockets_[address] = shared = std::make_shared<SharedSocket>();
  shared->socket = std::move(*socket);
  shared->buffered_response_count =
      shared->socket->get_receive_buffer_bytes() / kBufferBytesPerResponse;
  spawn(SchedulingClass::read, receive_datagrams(shared));
  return shared;
}

Task<> DatagramSocketPool::receive_datagrams(std::shared_ptr<SharedSocket> shared) {
  DatagramSocket& socket = *shared->socket;
  while (socket.is_open()) {
    co_await socket.wait_for_input();
    while (const std::optional<Datagram> datagram = socket.take_datagram()) {
      if (const std::optional<protocol::Fragment> fragment =
              protocol::parse_fragment(datagram->payload)) {
        const auto entry = shared->channels_by_token.find(fragment->token);
        if (entry != shared->channels_by_token.end() &&
            entry->second->server_address_ == datagram->source) {
          entry->second->handle_fragment(*fragment);
        }
      }
      co_await yield_if_needed();
    }
  }
}

DatagramChannel::DatagramChannel(Owner& owner, std::shared_ptr<DatagramSocketPool> pool,
                                 const IpAddress& local_address, const IpAddress& server_address,
                                 bool is_encrypted)
    : owner_(owner),
      pool_(std::move(pool)),
      local_address_(local_address),
      server_address_{server_address},
      is_encrypted_(is_encrypted),
      backoff_delay_(kMinBackoffDelay),
      mean_request_gap_(kMaxRequestGap) {}

DatagramChannel::~DatagramChannel() {
  if (!shared_) return;
  discard_token();
  shared_->pending_request_count -= pending_requests_.size();
  if (--shared_->channel_count == 0) shared_->socket->close();
}

void DatagramChannel::record_request(MonotonicTime now) {
  const Duration gap = std::min(now - std::exchange(last_request_time_, now), kMaxRequestGap);
  mean_request_gap_ += (gap - mean_request_gap_) / 16;
}

bool DatagramChannel::try_send_lookup(Bytes frame, int16_t stream, MonotonicTime now) {
  if (frame.size() > protocol::kMaxDatagramRequestSize || mean_request_gap_ < kMinMeanRequestGap) {
    return false;
  }
  if (state_ != State::ready || next_sequence_ == protocol::kMaxDatagramSequence) [[unlikely]] {
    continue_setup(now);
    return false;
  }
  if (pending_requests_.size() == protocol::kMaxPendingDatagramRequests ||
      shared_->pending_request_count >=
          shared_->buffered_response_count *
              std::max<size_t>(1, shared_->latency.get_tail_latency(now) / kMaxBurstLatency)) {
    return false;
  }
  ++shared_->pending_request_count;
  PendingRequest& request = pending_requests_.emplace_back();
  request.stream = stream;
  request.send_time = now;
  protocol::append_frame_copy(request.frame, stream, frame);
  request.sequence = send_message(request.frame);
  if (request.sequence % kStableRequestCount == 0) backoff_delay_ = kMinBackoffDelay;
  if (!timeout_timer_.is_armed()) timeout_timer_.arm_at(now + kMinResponseTimeout);
  return true;
}

void DatagramChannel::continue_setup(MonotonicTime now) {
  if (state_ == State::opening || state_ == State::reopening || now < next_attempt_time_) return;
  if (state_ == State::probing && next_sequence_ < protocol::kMaxDatagramSequence) {
    probe_sequence_ = send_message({});
    return back_off(now);
  }
  if (!shared_) {
    shared_ = pool_->find_or_open_socket(local_address_);
    if (!shared_) return back_off(now);
    ++shared_->channel_count;
  }
  request_grant();
}

void DatagramChannel::request_grant() {
  const bool is_working = state_ == State::ready && next_sequence_ < protocol::kMaxDatagramSequence;
  state_ = is_working ? State::reopening : State::opening;
  timeout_timer_.cancel();
  owner_.request_grant();
}

void DatagramChannel::back_off(MonotonicTime now) {
  // The random part keeps the connections of a stalled server from returning together.
  next_attempt_time_ =
      now + backoff_delay_ + Duration(get_random().draw_below(backoff_delay_.count()));
  backoff_delay_ = std::min(2 * backoff_delay_, kMaxBackoffDelay);
}

uint32_t DatagramChannel::send_message(Bytes message) {
  shared_->request_buffer.assign(message);
  codec_->send_message(*shared_->socket, server_address_, next_sequence_, shared_->request_buffer);
  return next_sequence_++;
}

void DatagramChannel::handle_fragment(const protocol::Fragment& fragment) {
  if (state_ == State::probing && fragment.sequence == probe_sequence_) [[unlikely]] {
    if (codec_->decode_message(fragment.sequence, fragment.payload, shared_->response_buffer)) {
      state_ = State::ready;
      probe_sequence_.reset();
    }
    return;
  }
  const auto request =
      std::ranges::find(pending_requests_, fragment.sequence, &PendingRequest::sequence);
  if (request == pending_requests_.end()) return;
  std::optional<Bytes> message = request->response.add_fragment(fragment);
  if (message)
    message = codec_->decode_message(fragment.sequence, *message, shared_->response_buffer);
  if (!message) return;
  if (message->empty()) [[unlikely]] {  // The server refuses the request.
    owner_.resend_frame(request->frame);
    remove_request(request);
    if (state_ != State::ready) return;
    state_ = State::probing;
    return back_off(get_cached_time());
  }
  const std::optional<protocol::FrameHeader> header =
      protocol::parse_whole_frame(*message, protocol::kResponseVersion);
  if (!header || header->stream != request->stream) return;
  record_latency(*request);
  // It owns the bytes of `message`.
  const protocol::FragmentAssembler response = std::move(request->response);
  remove_request(request);
  owner_.handle_datagram_response(*header, message->substr(protocol::kFrameHeaderSize));
}

void DatagramChannel::forget_request(int16_t stream) {
  const auto request = std::ranges::find(pending_requests_, stream, &PendingRequest::stream);
  if (request == pending_requests_.end()) return;
  record_latency(*request);
  remove_request(request);
}

void DatagramChannel::record_latency(const PendingRequest& request) {
  const Duration latency = get_cached_time() - request.send_time;
  shared_->latency.record_sample(latency, get_cached_time());
  peak_latency_ = std::max(latency, peak_latency_ - peak_latency_ / kPeakLatencySampleCount);
}

Duration DatagramChannel::get_response_timeout(MonotonicTime now) const {
  if (!shared_) return kMinResponseTimeout;
  return std::clamp(std::max(kTimeoutPerTailLatency * shared_->latency.get_tail_latency(now),
                             kTimeoutPerPeakLatency * peak_latency_),
                    kMinResponseTimeout, kMaxResponseTimeout);
}

void DatagramChannel::remove_request(std::vector<PendingRequest>::iterator request) {
  pending_requests_.erase(request);
  --shared_->pending_request_count;
}

void DatagramChannel::check_timeout() {
  if (pending_requests_.empty()) return;
  const MonotonicTime now = get_cached_time();
  const MonotonicTime deadline = pending_requests_.front().send_time + get_response_timeout(now);
  if (now < deadline) return timeout_timer_.arm_at(deadline);
  request_grant();
}

// The server drops the datagrams of the previous channel from now on. So a request that it has not
// listed will never be answered on the connection, and its stream id is free for a repetition.
Result<> DatagramChannel::handle_grant(Bytes body) {
  WIDECORE_ASSERT(state_ == State::opening || state_ == State::reopening);
  ASSIGN_OR_RETURN(const protocol::ChannelGrant grant, protocol::decode_grant(body));
  discard_token();
  uint32_t loss_count = 0;
  while (!pending_requests_.empty()) {
    const PendingRequest& request = pending_requests_.front();
    if (std::ranges::count(grant.pending_streams, request.stream) == 0) {
      ++loss_count;
      owner_.resend_frame(request.frame);
    } else {
      record_latency(request);  // A lower bound.
    }
    remove_request(pending_requests_.begin());
  }
  if (grant.port == 0 || grant.secrets.empty() == is_encrypted_ ||
      !shared_->channels_by_token.try_emplace(grant.token, this).second) {
    state_ = State::closed;
    back_off(get_cached_time());
    return {};
  }
  const bool has_many_losses = loss_count * kRequestsPerToleratedLoss > next_sequence_;
  if (has_many_losses) back_off(get_cached_time());
  state_ = state_ == State::reopening && !has_many_losses ? State::ready : State::probing;
  server_address_.port = grant.port;
  codec_.emplace(grant, protocol::ChannelCodec::Side::client);
  next_sequence_ = 0;
  probe_sequence_.reset();
  if (state_ == State::probing) continue_setup(get_cached_time());
  return {};
}

void DatagramChannel::discard_token() {
  if (codec_) shared_->channels_by_token.erase(codec_->get_token());
  codec_.reset();
}

}  // namespace widecore::client
