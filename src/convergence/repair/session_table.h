#pragma once

#include <map>
#include <memory>

#include "runtime/clock.h"
#include "runtime/timer.h"

namespace widecore::convergence {

// What one core keeps between the requests of its peers, by an id that the peer chose at random.
// A session is in use while another shared pointer refers to it, and ends once it has been unused
// for one to two times `idle_timeout`.
template <typename Session>
class SessionTable {
 public:
  SessionTable(size_t max_session_count, Duration idle_timeout)
      : max_session_count_(max_session_count), idle_timeout_(idle_timeout) {}

  bool is_full() const { return entries_.size() >= max_session_count_; }
  void add_session(uint64_t id, std::shared_ptr<Session> session) {
    entries_[id] = {std::move(session)};
    if (!idle_timer_.is_armed()) idle_timer_.arm_after(idle_timeout_);
  }
  // Returns null if the session has ended.
  std::shared_ptr<Session> use_session(uint64_t id) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) return nullptr;
    entry->second.was_used = true;
    return entry->second.session;
  }
  void remove_session(uint64_t id) { entries_.erase(id); }

 private:
  struct Entry {
    std::shared_ptr<Session> session;
    bool was_used = true;  // Since the last remove_idle_sessions().
  };

  void remove_idle_sessions() {
    std::erase_if(entries_, [](const auto& entry) { return !entry.second.was_used; });
    for (auto& [id, entry] : entries_) entry.was_used = entry.session.use_count() > 1;
    if (!entries_.empty()) idle_timer_.arm_after(idle_timeout_);
  }

  const size_t max_session_count_;
  const Duration idle_timeout_;
  std::map<uint64_t, Entry> entries_;
  Timer idle_timer_{[this] { remove_idle_sessions(); }};
};

}  // namespace widecore::convergence
