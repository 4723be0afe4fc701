// Reads the user and the candidate ads that bidder.py has written, at QUORUM and with one deadline.
// usage: bidder_example HOST
#include "client/lookup.h"
#include "runtime/runtime.h"

namespace {

using namespace widecore;

Task<Result<>> print_bid(client::Session& session) {
  CO_ASSIGN_OR_RETURN(
      const client::PreparedLookup select_user,
      co_await client::prepare_lookup(session, {"feature, value", "example.user_features",
                                                "user_id", "GROUP BY user_id, feature"}));
  CO_ASSIGN_OR_RETURN(const client::PreparedLookup select_ads,
                      co_await client::prepare_lookup(session, {"topic", "example.ads", "ad"}));
  const client::IntegerValue<int64_t> user_id(42);
  const client::Value users[] = {user_id};
  const client::Value ads[] = {Bytes("bikes"), Bytes("boats"), Bytes("kites")};
  const client::Lookup lookups[] = {{&select_user, users}, {&select_ads, ads}};
  // A bidder with warm connections would allow about 2 ms.
  const std::vector<client::LookupResult> results = co_await client::execute_lookups(
      session, lookups, {.consistency = ConsistencyLevel::quorum, .timeout = 5s});

  // A bid needs its user, but can do without an ad that is late.
  CO_ASSIGN_OR_RETURN(const client::PartitionRows features, results[0][0]);
  for (size_t index = 0; index < features.get_row_count(); ++index) {
    const auto row = features.get_row(index);
    fmt::print("{}: {}\n", row[0].get_bytes(), row[1].get_bytes());
  }
  for (size_t index = 0; index < std::size(ads); ++index) {
    const Result<client::PartitionRows>& ad = results[1][index];
    if (!ad || ad->get_row_count() == 0) continue;
    fmt::print("ad {}: {}\n", ads[index].get_bytes(), ad->get_row(0)[0].get_bytes());
  }
  co_return Result<>();
}

Task<Result<>> run_bidder(std::string host) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::connect({.hosts = {host}}));
  const Result<> result = co_await print_bid(*session);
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
