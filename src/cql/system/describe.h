#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cql/parser/ast.h"
#include "model/schema.h"

namespace widecore::cql {

// A result set in which every column has type text and no value is null.
struct DescribeResult {
  std::vector<std::string> column_names;
  std::vector<std::vector<std::string>> rows;
};

struct DescribeContext {
  const Schema& schema;
  const Schema& system_schema;  // From build_system_schema().
  std::string_view cluster_name;
  std::string_view current_keyspace;  // The session's, or empty.
};

// Executes DESCRIBE. Running the returned create statements in order rebuilds the objects.
// Errors: invalid_argument: the object does not exist, or no keyspace is given or in use.
Result<DescribeResult> execute_describe(const DescribeStatement& statement,
                                        const DescribeContext& context);

}  // namespace widecore::cql
