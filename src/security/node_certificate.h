#pragma once

#include <optional>

#include "base/uuid.h"

struct x509_st;
struct x509_store_ctx_st;

// A certificate may name its node by host id, so that it stays valid when the address changes.
namespace widecore::security {

// A subject alternative name of type URI consists of this and the host id.
inline constexpr std::string_view kHostIdUriPrefix = "urn:widecore:host:";

// `certificate` may be null.
std::optional<Uuid> find_host_id(const x509_st* certificate);

// An OpenSSL verification callback: a certificate with a host id need not name the IP address.
int accept_host_id_as_name(int is_valid, x509_store_ctx_st* context);

}  // namespace widecore::security
