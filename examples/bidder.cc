// Looks up the newest value of each feature that bidder.py has written, at QUORUM.
// usage: bidder_example HOST
#include "client/session.h"
#include "runtime/runtime.h"

namespace {

using namespace widecore;

Task<Result<>> print_features(client::Session& session, int64_t user_id) {
  CO_ASSIGN_OR_RETURN(
      const client::PreparedStatement lookup,
      co_await session.prepare_statement(
          "SELECT feature, value FROM example.user_features WHERE user_id = ? GROUP BY feature"));
  const client::IntegerValue user(user_id);
  const client::Value values[] = {user};
  // With a page size, the result would be only the first page.
  CO_ASSIGN_OR_RETURN(
      const client::ResultSet rows,
      co_await session.execute_prepared(lookup, values,
                                        {.consistency = ConsistencyLevel::quorum, .page_size = 0}));
  for (size_t index = 0; index < rows.get_row_count(); ++index) {
    const auto row = rows.get_row(index);
    fmt::print("{}: {}\n", row[0].get_bytes(), row[1].get_bytes());
  }
  co_return Result<>();
}

Task<Result<>> run_bidder(std::string host) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::connect({.hosts = {host}}));
  const Result<> result = co_await print_features(*session, 42);
  co_await session->close();
  co_return result;
}

int report_error(const Error& error) {
  fmt::print(stderr, "error: {}\n", error.message);
  return 1;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return report_error({.message = "usage: bidder_example HOST"});
  const Result<int> status = run_runtime({}, [&]() -> Task<int> {
    const Result<> result = co_await run_bidder(arguments[1]);
    co_return result ? 0 : report_error(result.error());
  });
  return status ? *status : report_error(status.error());
}
