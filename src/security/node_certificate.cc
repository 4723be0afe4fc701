#include "security/node_certificate.h"

#include <openssl/x509v3.h>

#include <memory>

namespace widecore::security {

std::optional<Uuid> find_host_id(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_URI) continue;
    const ASN1_IA5STRING* value = name->d.uniformResourceIdentifier;
    const std::string_view uri(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                               ASN1_STRING_length(value));
    if (!uri.starts_with(kHostIdUriPrefix)) continue;
    const std::optional<Uuid> host_id = parse_uuid(uri.substr(kHostIdUriPrefix.size()));
    if (host_id && *host_id != Uuid()) return host_id;
  }
  return std::nullopt;
}

int accept_host_id_as_name(int is_valid, X509_STORE_CTX* context) {
  if (is_valid != 0 || X509_STORE_CTX_get_error(context) != X509_V_ERR_IP_ADDRESS_MISMATCH ||
      !find_host_id(X509_STORE_CTX_get0_cert(context))) {
    return is_valid;
  }
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

}  // namespace widecore::security
