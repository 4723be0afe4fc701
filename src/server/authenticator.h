#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "model/schema.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::server {

// Verifies passwords. Argon2 runs on the auxiliary thread, one call at a time for each core, and a
// password that has matched is recognized again without it.
// Ownership: the constructing core.
class Authenticator {
 public:
  // `built_in_role_hash` is the password hash of kBuiltInRoleName.
  explicit Authenticator(std::string built_in_role_hash);

  // Applies to later logins.
  void set_built_in_role_hash(std::string hash) { built_in_role_.password_hash = std::move(hash); }

  // Returns the role as which the credentials log in. `schema` is null while the node starts.
  // Errors: unauthorized. overloaded: too many other passwords await verification.
  Task<Result<Role>> authenticate_role(std::shared_ptr<const Schema> schema, std::string name,
                                       std::string password);

 private:
  bool is_verified(const std::string& name, Bytes fingerprint) const;

  Role built_in_role_;
  const std::string fingerprint_key_;
  // By role name: a MAC of the hash and the password that last matched it.
  std::map<std::string, std::string> verified_fingerprints_;
  Semaphore verification_slot_{1};
  Counter& verifications_;
  Counter& failures_;
};

}  // namespace widecore::server
