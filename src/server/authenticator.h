#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "model/schema.h"
#include "runtime/metrics.h"
#include "runtime/socket_address.h"
#include "runtime/synchronization.h"

namespace widecore::server {

// Verifies passwords. Argon2 runs on the auxiliary thread, one call at a time for each core, and a
// password that has matched or failed is recognized again without it.
// Ownership: the constructing core.
class Authenticator {
 public:
  // One login, which another task of the authenticator's core may cancel.
  class Attempt {
   public:
    explicit Attempt(IpAddress client_address) : client_address_(client_address) {}

    void cancel_login() {
      is_cancelled_ = true;
      wakeup_.set();
    }
    // Returns the result of `task`, or overloaded as soon as the login is cancelled. `task` then
    // continues, so it must not refer to the connection. Not during authenticate_role().
    Task<Result<>> run_unless_cancelled(Task<Result<>> task);

   private:
    friend class Authenticator;
    const IpAddress client_address_;
    std::string fingerprint_;
    Event wakeup_;
    bool is_cancelled_ = false;
  };

  // `built_in_role_hash` is the password hash of kBuiltInRoleName.
  explicit Authenticator(std::string built_in_role_hash);

  const std::string& get_built_in_role_hash() const { return built_in_role_.password_hash; }
  void set_built_in_role_hash(std::string hash) { built_in_role_.password_hash = std::move(hash); }

  // Returns the role as which the credentials log in. `schema` is null while the node starts.
  // Errors: unauthorized.
  //         overloaded: too many other passwords await verification, or `attempt` was cancelled.
  Task<Result<Role>> authenticate_role(std::shared_ptr<const Schema> schema, std::string name,
                                       std::string password, Attempt& attempt);

 private:
  bool is_verified(const std::string& name, Bytes fingerprint) const;
  bool is_outcome_known(const std::string& name, const std::string& fingerprint) const;
  // Records the outcome in one of the two sets of fingerprints, unless its queue times out.
  Task<> verify_password(const std::string& name, const std::string& hash,
                         const std::string& password, bool can_login, Attempt& attempt);
  // Selects the oldest attempt of the address whose last wrong password is the least recent.
  void start_next_attempt();

  Role built_in_role_;
  const std::string fingerprint_key_;
  // By role name: a MAC of the name, the hash and the password that last matched it.
  std::map<std::string, std::string> verified_fingerprints_;
  std::set<std::string> refused_fingerprints_;
  std::map<IpAddress, MonotonicTime> failure_times_;
  std::list<Attempt*> waiting_attempts_;  // Oldest first.
  Attempt* active_attempt_ = nullptr;     // It may compute a hash.
  Counter& verifications_;
  Counter& failures_;
};

}  // namespace widecore::server
