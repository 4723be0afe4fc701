#pragma once

#include <string>

#include "base/bytes.h"
#include "security/secrets.h"

namespace widecore::cql {

// Produces the values of uuid() and now() for one core.
class UuidGenerator {
 public:
  UuidGenerator() = default;
  // For a reproducible sequence.
  explicit UuidGenerator(std::string key) : key_(std::move(key)) {}

  // Returns a version 4 UUID. Applications use these as tokens, so one does not reveal the next.
  ByteBuffer generate_random_uuid();
  // Returns a version 1 UUID of at least `now_microseconds`. They strictly increase, unless the
  // wall clock steps back by more than WriteClock::kMaxLead.
  ByteBuffer generate_timeuuid(int64_t now_microseconds);

 private:
  const std::string key_ = security::generate_random_bytes(security::kMacSize);
  uint64_t random_uuid_count_ = 0;
  int64_t last_ticks_ = 0;  // In units of 100 ns since the Unix epoch.
};

}  // namespace widecore::cql
