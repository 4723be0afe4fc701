#pragma once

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
  // `built_in_role_hash` is the password hash of kBuiltInRoleName.
  explicit Authenticator(std::string built_in_role_hash);

  // Applies to later logins.
  void set_built_in_role_hash(std::string hash) { built_in_role_.password_hash = std::move(hash); }

  // Returns the role as which the credentials log in. `schema` is null while the node starts.
  // Client addresses take turns.
  // Errors: unauthorized. overloaded: too many other passwords await verification.
  Task<Result<Role>> authenticate_role(std::shared_ptr<const Schema> schema, std::string name,
                                       std::string password, IpAddress client_address);

 private:
  bool is_verified(const std::string& name, Bytes fingerprint) const;
  // Records the outcome in one of the two sets of fingerprints, unless its queue times out.
  Task<> verify_password(const std::string& name, const std::string& hash,
                         const std::string& password, const std::string& fingerprint,
                         bool can_login, IpAddress client_address);

  Role built_in_role_;
  const std::string fingerprint_key_;
  // By role name: a MAC of the name, the hash and the password that last matched it.
  std::map<std::string, std::string> verified_fingerprints_;
  std::set<std::string> refused_fingerprints_;
  // Each admits one login to the queue of `verification_slot_`.
  std::map<IpAddress, std::shared_ptr<Semaphore>> slots_by_address_;
  Semaphore verification_slot_{1};
  Counter& verifications_;
  Counter& failures_;
};

}  // namespace widecore::server
