#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"

// Random numbers, message authentication and password hashes. No error message contains a secret.
namespace widecore::security {

constexpr size_t kMacSize = 32;
constexpr size_t kMaxPasswordSize = 1024;

// From the kernel's generator, also in a simulation.
std::string generate_random_bytes(size_t size);
// HMAC-SHA-256.
std::string compute_mac(Bytes key, Bytes message);
// Its duration does not depend on the contents.
bool are_equal_in_constant_time(Bytes left, Bytes right);

// These block for a long time: on a node, call them on the auxiliary thread.

// Returns a salted Argon2id hash in the PHC string format.
std::string hash_password(Bytes password);
bool verify_password(const std::string& hash, Bytes password);
// Errors: invalid_configuration: `path` is a file that every user may read or write.
Result<> check_secret_file_mode(const std::string& path);
// Returns the only line of the file, without a byte-order mark and the line ending.
// Errors: invalid_configuration: the file is unreadable, accessible to every user, or not one line
//         of `min_size` to kMaxPasswordSize bytes.
Result<std::string> read_secret_file(const std::string& path, size_t min_size = 1);

}  // namespace widecore::security
