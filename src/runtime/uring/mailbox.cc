#include "runtime/uring/mailbox.h"

#include <sys/eventfd.h>

#include <cerrno>

#include "base/assert.h"

namespace widecore {

bool Channel::has_free_slot() {
  if (write_index_ - known_read_index_ == kCapacity) {
    known_read_index_ = read_index_.load(std::memory_order_acquire);
  }
  return write_index_ - known_read_index_ < kCapacity;
}

void Channel::enqueue_message(const Message& message) {
  if (overflow_.empty() && has_free_slot()) [[likely]] {
    slots_[write_index_++ % kCapacity] = message;
  } else {
    overflow_.push_back(message);
  }
}

bool Channel::publish_messages() {
  for (; !overflow_.empty() && has_free_slot(); overflow_.pop_front()) {
    slots_[write_index_++ % kCapacity] = overflow_.front();
  }
  if (write_index_ != published_index_.load(std::memory_order_relaxed)) {
    published_index_.store(write_index_, std::memory_order_release);
    receiver_.notify_receiver();
  }
  return overflow_.empty();
}

size_t Channel::handle_messages() {
  const uint32_t begin = read_index_.load(std::memory_order_relaxed);
  const uint32_t end = published_index_.load(std::memory_order_acquire);
  if (begin == end) return 0;
  for (uint32_t index = begin; index != end; ++index) {
    const Message& message = slots_[index % kCapacity];
    message.handler(message.argument, message.scheduling_class);
  }
  read_index_.store(end, std::memory_order_release);
  return end - begin;
}

Mailbox::Mailbox() : eventfd_(eventfd(0, EFD_CLOEXEC)) {
  WIDECORE_ASSERT(eventfd_.is_valid(), "eventfd: errno={}", errno);
}

void Mailbox::notify_receiver() {
  if (state_.exchange(State::notified) == State::sleeping) eventfd_write(eventfd_.get(), 1);
}

size_t Mailbox::handle_messages() {
  if (!is_notified()) return 0;
  // The exchange orders the reads below after the publications of all senders that notified.
  state_.exchange(State::running);
  size_t message_count = 0;
  for (Channel& channel : channels_) message_count += channel.handle_messages();
  return message_count;
}

bool Mailbox::prepare_sleep() {
  State expected = State::running;
  return state_.compare_exchange_strong(expected, State::sleeping);
}

void Mailbox::finish_sleep() {
  State expected = State::sleeping;
  state_.compare_exchange_strong(expected, State::running);
}

}  // namespace widecore
