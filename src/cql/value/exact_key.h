#pragma once

#include "base/bytes.h"
#include "model/schema.h"

// Equal values have equal key components, so a component loses the scale of a decimal: 1.50 decodes
// as 1.5. The *exact key* is the wire form as it was written. A cell keeps it if it differs from
// the decoded component; docs/internals/partition-format.md says where.
namespace widecore::cql {

// Whether keys of `type` may need an exact key. Any user type may gain a decimal field later.
bool may_have_exact_key(const CqlType& type);
// The same for any clustering column of `table`.
bool may_have_exact_keys(const TableSchema& table);

// Whether the component of `key` decodes to other bytes than `key`.
bool needs_exact_key(const CqlType& type, Bytes key);

// Returns the cell value of an element of the set or map `type`, whose key type may have exact
// keys. `mapped_value` comes first and keeps its byte order, which resolves equal timestamps.
ByteBuffer encode_exact_element(const CqlType& type, Bytes key, Bytes mapped_value);

// Appends the key of such a cell, and for a map its value, as elements of a collection.
void decode_exact_element(ByteBuffer& output, const CqlType& type, Bytes path, Bytes cell_value);

}  // namespace widecore::cql
