#include "server/authenticator.h"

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

Duration get_failure_delay() {
  return std::min(get_core_count() * kFailureDelayPerCore, kMaxFailureDelay);
}

}  // namespace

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
                                                    IpAddress client_address) {
  const Role* role = name == kBuiltInRoleName ? &built_in_role_
                     : schema != nullptr      ? schema->find_role(name)
                                              : nullptr;
  const bool can_login = role != nullptr && role->can_login && !role->password_hash.empty();
  // An unknown name takes as long as a wrong password.
  const std::string hash = (can_login ? *role : built_in_role_).password_hash;
  password.resize(std::min(password.size(), security::kMaxPasswordSize + 1));
  const std::string fingerprint = security::compute_mac(
      fingerprint_key_, fmt::format("{}:{}{}:{}{}", name.size(), name, can_login, hash, password));
  const MonotonicTime failure_time = get_monotonic_time() + get_failure_delay();
  co_await verify_password(name, hash, password, fingerprint, can_login, client_address);
  if (can_login && is_verified(name, fingerprint)) co_return *role;
  if (!refused_fingerprints_.contains(fingerprint)) {
    co_return make_error(ErrorCode::overloaded, "too many logins await verification");
  }
  failures_.increment();
  co_await sleep_until(failure_time);
  co_return make_error(ErrorCode::unauthorized, "the role name or the password is incorrect");
}

Task<> Authenticator::verify_password(const std::string& name, const std::string& hash,
                                      const std::string& password, const std::string& fingerprint,
                                      bool can_login, IpAddress client_address) {
  const auto is_known = [&] {
    return is_verified(name, fingerprint) || refused_fingerprints_.contains(fingerprint);
  };
  if (is_known()) co_return;
  const MonotonicTime deadline = get_monotonic_time() + kQueueTimeout;
  std::shared_ptr<Semaphore>& entry = slots_by_address_[client_address];
  if (entry == nullptr) entry = std::make_shared<Semaphore>(1);
  const std::shared_ptr<Semaphore> address_slot = entry;
  const Semaphore::Permit address_permit = co_await address_slot->acquire(1, deadline);
  Semaphore::Permit permit;
  if (address_permit && !is_known()) permit = co_await verification_slot_.acquire(1, deadline);
  if (permit && !is_known()) {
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
    }
  }
  if (address_slot.use_count() == 2) slots_by_address_.erase(client_address);
}

}  // namespace widecore::server
