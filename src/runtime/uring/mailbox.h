#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>

#include "runtime/scheduler.h"
#include "runtime/uring/file_descriptor.h"

// Lock-free messages between threads. This is the only memory that threads share.
namespace widecore {

inline constexpr size_t kCacheLineBytes = 64;

// The receiving thread calls `handler(argument, scheduling_class)`.
struct Message {
  void (*handler)(void* argument, SchedulingClass scheduling_class);
  void* argument;
  SchedulingClass scheduling_class = SchedulingClass::system;
};

class Mailbox;

// A bounded single-producer single-consumer ring. All public functions belong to the producer.
class Channel {
 public:
  explicit Channel(Mailbox& receiver) : receiver_(receiver) {}

  // The consumer sees `message` only after publish_messages(). While the ring is full, messages
  // wait in the producer's memory.
  void enqueue_message(const Message& message);
  // Returns false if messages still wait for space; the producer must then call again.
  bool publish_messages();
  size_t get_overflow_count() const { return overflow_.size(); }
  bool has_unpublished_messages() const {
    return write_index_ != published_index_.load(std::memory_order_relaxed) || !overflow_.empty();
  }

 private:
  friend class Mailbox;
  static constexpr uint32_t kCapacity = 256;

  bool has_free_slot();
  size_t handle_messages();

  Mailbox& receiver_;
  uint32_t write_index_ = 0;
  uint32_t known_read_index_ = 0;
  std::deque<Message> overflow_;
  alignas(kCacheLineBytes) std::atomic<uint32_t> published_index_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint32_t> read_index_ = 0;
  alignas(kCacheLineBytes) std::array<Message, kCapacity> slots_;
};

// The receiving end of one thread: a channel from each sender, and one flag that says whether any
// has messages. A sender makes a system call only if the receiver sleeps.
class Mailbox {
 public:
  Mailbox();

  // Only before any thread uses the mailbox.
  Channel& add_channel() { return channels_.emplace_back(*this); }
  // Any thread: makes the receiver call handle_messages() soon.
  void notify_receiver();

  // The remaining functions belong to the receiver.
  bool is_notified() const { return state_.load(std::memory_order_relaxed) == State::notified; }
  // Returns the number of messages.
  size_t handle_messages();
  // If it returns true, the next notification writes to the eventfd, until finish_sleep().
  bool prepare_sleep();
  void finish_sleep();
  int get_eventfd() const { return eventfd_.get(); }

 private:
  enum class State : uint8_t { running, notified, sleeping };

  std::deque<Channel> channels_;
  FileDescriptor eventfd_;
  alignas(kCacheLineBytes) std::atomic<State> state_ = State::running;
};

}  // namespace widecore
