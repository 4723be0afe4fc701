#include "server/authenticator.h"

#include <algorithm>

#include "runtime/cross_core.h"
#include "security/secrets.h"

namespace widecore::server {
namespace {

constexpr Duration kQueueTimeout = 10s;
// A core pauses its verifications after a wrong password. Otherwise a stream of them would occupy
// the auxiliary thread, which all cores share and which TLS handshakes need too.
constexpr Duration kFailureDelayPerCore = 100ms;
constexpr Duration kMaxFailureDelay = 2s;
constexpr size_t kMaxRefusedFingerprintCount = 1024;
constexpr size_t kMaxFailedAddressCount = 4096;

Duration get_failure_delay() {
  return std::min(get_core_count() * kFailureDelayPerCore, kMaxFailureDelay);
}

// What a task shares with a login that may end before it.
struct SharedOutcome {
  Event* completion = nullptr;  // Null once the login no longer waits.
  Result<> result = make_error(ErrorCode::overloaded, "too many logins await verification");
};

Task<> store_outcome(Task<Result<>> task, std::shared_ptr<SharedOutcome> outcome) {
  outcome->result = co_await task;
  if (outcome->completion != nullptr) outcome->completion->set();
}

}  // namespace

Task<Result<>> Authenticator::Attempt::run_unless_cancelled(Task<Result<>> task) {
  const auto outcome = std::make_shared<SharedOutcome>(&wakeup_);
  if (is_cancelled_) co_return outcome->result;
  wakeup_.reset();
  spawn(store_outcome(std::move(task), outcome));
  co_await wakeup_.wait();
  wakeup_.reset();
  outcome->completion = nullptr;
  co_return outcome->result;
}

Authenticator::Authenticator(std::string built_in_role_hash)
    : built_in_role_{.password_hash = std::move(built_in_role_hash),
                     .can_login = true,
                     .is_superuser = true},
      fingerprint_key_(security::generate_random_bytes(security::kMacSize)),
      verifications_(register_counter("widecore_password_verifications_total",
                                      "Logins that computed a password hash.")),
      failures_(
          register_counter("widecore_failed_logins_total", "Logins with wrong credentials.")) {}

bool Authenticator::is_verified(const std::string& name, Bytes fingerprint) const {
  const auto entry = verified_fingerprints_.find(name);
  return entry != verified_fingerprints_.end() &&
         security::are_equal_in_constant_time(entry->second, fingerprint);
}

Task<Result<Role>> Authenticator::authenticate_role(std::shared_ptr<const Schema> schema,
                                                    std::string name, std::string password,
                                                    Attempt& attempt) {
  const Role* role = name == kBuiltInRoleName ? &built_in_role_
                     : schema != nullptr      ? schema->find_role(name)
                                              : nullptr;
  const bool can_login = role != nullptr && role->can_login && !role->password_hash.empty();
  // An unknown name takes as long as a wrong password.
  // This is a copy, because the built-in role's password may change during the verification.
  Role candidate = can_login ? *role : built_in_role_;
  const std::string& hash = candidate.password_hash;
  password.resize(std::min(password.size(), security::kMaxPasswordSize + 1));
  attempt.fingerprint_ = security::compute_mac(
      fingerprint_key_, fmt::format("{}:{}{}:{}{}", name.size(), name, can_login, hash, password));
  const MonotonicTime failure_time = get_monotonic_time() + get_failure_delay();
  co_await verify_password(name, hash, password, can_login, attempt);
  if (can_login && is_verified(name, attempt.fingerprint_)) co_return candidate;
  if (refused_fingerprints_.contains(attempt.fingerprint_)) {
    failures_.increment();
    attempt.wakeup_.reset();
    if (!attempt.is_cancelled_) co_await attempt.wakeup_.wait_until(failure_time);
    co_return make_error(ErrorCode::unauthorized, "the role name or the password is incorrect");
  }
  co_return make_error(ErrorCode::overloaded, "too many logins await verification");
}

bool Authenticator::is_outcome_known(const std::string& name,
                                     const std::string& fingerprint) const {
  return is_verified(name, fingerprint) || refused_fingerprints_.contains(fingerprint);
}

Task<> Authenticator::verify_password(const std::string& name, const std::string& hash,
                                      const std::string& password, bool can_login,
                                      Attempt& attempt) {
  const std::string& fingerprint = attempt.fingerprint_;
  if (attempt.is_cancelled_ || is_outcome_known(name, fingerprint)) co_return;
  const auto position = waiting_attempts_.insert(waiting_attempts_.end(), &attempt);
  if (active_attempt_ == nullptr) start_next_attempt();
  co_await attempt.wakeup_.wait_for(kQueueTimeout);
  waiting_attempts_.erase(position);
  if (active_attempt_ != &attempt) co_return;
  if (!attempt.is_cancelled_) {
    verifications_.increment();
    const bool is_match =
        co_await run_on_auxiliary_thread([&] { return security::verify_password(hash, password); });
    if (is_match && can_login) {
      verified_fingerprints_[name] = fingerprint;
    } else {
      co_await sleep_for(get_failure_delay());
      if (refused_fingerprints_.size() == kMaxRefusedFingerprintCount)
        refused_fingerprints_.clear();
      refused_fingerprints_.insert(fingerprint);
      if (failure_times_.size() == kMaxFailedAddressCount) failure_times_.clear();
      failure_times_[attempt.client_address_] = get_cached_time();
    }
    for (Attempt* other : waiting_attempts_) {
      if (other->fingerprint_ == fingerprint) other->wakeup_.set();
    }
  }
  start_next_attempt();
}

void Authenticator::start_next_attempt() {
  active_attempt_ = nullptr;
  MonotonicTime min_failure_time = kNoDeadline;
  for (Attempt* attempt : waiting_attempts_) {
    if (attempt->wakeup_.is_set()) continue;
    const auto entry = failure_times_.find(attempt->client_address_);
    const MonotonicTime failure_time =
        entry == failure_times_.end() ? MonotonicTime::min() : entry->second;
    if (failure_time >= min_failure_time) continue;
    min_failure_time = failure_time;
    active_attempt_ = attempt;
  }
  if (active_attempt_ != nullptr) active_attempt_->wakeup_.set();
}

}  // namespace widecore::server
