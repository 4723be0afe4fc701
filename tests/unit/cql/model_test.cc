#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>

#include "unit/cql/query_fixture.h"

// Compares random writes and queries with a table that is a std::map, for every clustering order.
namespace widecore::cql {
namespace {

constexpr int kValueCount = 4;
constexpr size_t kClusteringCount = 3;
constexpr std::string_view kColumnNames[] = {"p", "a", "b", "c"};

using Key = std::array<int, 1 + kClusteringCount>;
using ModelRow = std::pair<Key, int>;

struct WhereClause {
  std::vector<std::string> relations;
  std::vector<std::function<bool(const ModelRow&)>> predicates;

  bool test_row(const ModelRow& row) const {
    return std::ranges::all_of(predicates, [&](const auto& predicate) { return predicate(row); });
  }
  std::string format_text() const {
    return relations.empty() ? "" : fmt::format(" WHERE {}", fmt::join(relations, " AND "));
  }
};

struct Query {
  WhereClause where;
  bool is_reversed = false;
  size_t group_column_count = 0;  // Including the partition key.
  bool has_aggregate = false;
  int per_partition_limit = 0;
  int limit = 0;
};

// Bit i of the parameter makes clustering column i descending.
class ModelTest : public QueryTest, public testing::WithParamInterface<int> {
 protected:
  static bool is_descending(size_t column) { return ((GetParam() << 1) >> column & 1) != 0; }
  static std::string_view get_order(size_t column, bool is_reversed = false) {
    return is_descending(column) != is_reversed ? "DESC" : "ASC";
  }
  int draw_value() { return static_cast<int>(random_.draw_below(kValueCount)); }
  // Keys from 1 to 3 have ascending tokens.
  int draw_key_value(size_t column) { return column == 0 ? 1 + draw_value() % 3 : draw_value(); }

  void add_equality(WhereClause& where, size_t column, bool allows_in) {
    const int first = draw_key_value(column);
    const int second = allows_in && random_.draw_bool(0.5) ? draw_key_value(column) : first;
    where.relations.push_back(
        first == second ? fmt::format("{} = {}", kColumnNames[column], first)
                        : fmt::format("{} IN ({}, {})", kColumnNames[column], first, second));
    where.predicates.emplace_back([=](const ModelRow& row) {
      return row.first[column] == first || row.first[column] == second;
    });
  }

  void add_bound(WhereClause& where, size_t column, bool is_lower) {
    std::vector<int> bound(random_.draw_between(1, kClusteringCount + 1 - column));
    for (int& value : bound) value = draw_value();
    const bool is_inclusive = random_.draw_bool(0.5);
    where.relations.push_back(fmt::format(
        "({}) {}{} ({})", fmt::join(std::span(kColumnNames).subspan(column, bound.size()), ", "),
        is_lower ? ">" : "<", is_inclusive ? "=" : "", fmt::join(bound, ", ")));
    where.predicates.emplace_back([=](const ModelRow& row) {
      const std::vector<int> values(&row.first[column], &row.first[column] + bound.size());
      return values == bound ? is_inclusive : (values > bound) == is_lower;
    });
  }

  void add_clustering_restrictions(WhereClause& where) {
    size_t column = 1;
    for (; column <= kClusteringCount && random_.draw_bool(0.35); ++column) {
      add_equality(where, column, /*allows_in=*/true);
    }
    for (const bool is_lower : {true, false}) {
      if (column <= kClusteringCount && random_.draw_bool(0.5)) add_bound(where, column, is_lower);
    }
  }

  void apply_random_write() {
    if (random_.draw_bool(0.96)) {
      const Key key{draw_key_value(0), draw_value(), draw_value(), draw_value()};
      rows_[key] = draw_value();
      return execute_statements({fmt::format("INSERT INTO t (p, a, b, c, v) VALUES ({}, {})",
                                             fmt::join(key, ", "), rows_[key])});
    }
    WhereClause where;
    add_equality(where, 0, /*allows_in=*/true);
    add_clustering_restrictions(where);
    std::erase_if(rows_, [&](const auto& row) { return where.test_row(row); });
    execute_statements({"DELETE FROM t" + where.format_text()});
  }

  Query draw_query() {
    Query query{.is_reversed = random_.draw_bool(0.3),
                .group_column_count = random_.draw_bool(0.5) ? 1U + draw_value() : 0U,
                .per_partition_limit = random_.draw_bool(0.3) ? 1 + draw_value() : 0,
                .limit = random_.draw_bool(0.3) ? 1 + 3 * draw_value() : 0};
    query.has_aggregate = query.group_column_count > 0 && random_.draw_bool(0.5);
    if (query.is_reversed || random_.draw_bool(0.6))
      add_equality(query.where, 0, !query.is_reversed);
    add_clustering_restrictions(query.where);
    if (random_.draw_bool(0.3)) {
      query.where.relations.emplace_back("v > 1");
      query.where.predicates.emplace_back([](const ModelRow& row) { return row.second > 1; });
    }
    return query;
  }

  static std::string format_query(const Query& query) {
    std::string text = fmt::format("SELECT p, a, b, c, {} FROM t{}",
                                   query.has_aggregate ? "sum(v)" : "v", query.where.format_text());
    if (query.group_column_count > 0) {
      text += fmt::format(" GROUP BY {}",
                          fmt::join(std::span(kColumnNames).first(query.group_column_count), ", "));
    }
    if (query.is_reversed) text += fmt::format(" ORDER BY a {}", get_order(1, true));
    if (query.per_partition_limit > 0) {
      text += fmt::format(" PER PARTITION LIMIT {}", query.per_partition_limit);
    }
    if (query.limit > 0) text += fmt::format(" LIMIT {}", query.limit);
    return text + " ALLOW FILTERING";
  }

  std::string compute_expected_rows(const Query& query) const {
    std::map<Key, ModelRow> ordered_rows;
    for (const auto& [key, value] : rows_) {
      Key order = key;
      for (size_t column = 1; column < order.size(); ++column) {
        if (is_descending(column) != query.is_reversed) order[column] *= -1;
      }
      if (query.where.test_row({key, value})) ordered_rows[order] = {key, value};
    }
    std::vector<ModelRow> groups;
    for (const auto& [order, row] : ordered_rows) {
      if (query.group_column_count == 0 || groups.empty() ||
          !std::equal(row.first.begin(), row.first.begin() + query.group_column_count,
                      groups.back().first.begin())) {
        groups.push_back(row);
      } else if (query.has_aggregate) {
        groups.back().second += row.second;
      }
    }
    std::vector<std::string> lines;
    std::map<int, int> counts_by_partition;
    for (const auto& [key, value] : groups) {
      if (query.per_partition_limit > 0 &&
          ++counts_by_partition[key[0]] > query.per_partition_limit) {
        continue;
      }
      lines.push_back(fmt::format("{} {}", fmt::join(key, " "), value));
      if (std::ssize(lines) == query.limit) break;
    }
    return fmt::format("{}", fmt::join(lines, "; "));
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  std::map<Key, int> rows_;
};

TEST_P(ModelTest, QueriesMatchTheModel) {
  execute_statements(
      {fmt::format("CREATE TABLE t (p int, a int, b int, c int, v int, PRIMARY KEY (p, a, b, c)) "
                   "WITH CLUSTERING ORDER BY (a {}, b {}, c {})",
                   get_order(1), get_order(2), get_order(3))});
  int non_empty_result_count = 0;
  for (int round = 0; round < 200; ++round) {
    for (int write = 0; write < 4; ++write) apply_random_write();
    const Query query = draw_query();
    const std::string text = format_query(query);
    const std::string expected = compute_expected_rows(query);
    ASSERT_EQ(select_rows(text), expected) << text;
    non_empty_result_count += !expected.empty();
  }
  EXPECT_GT(non_empty_result_count, 100);
}

INSTANTIATE_TEST_SUITE_P(ClusteringOrders, ModelTest, testing::Range(0, 1 << kClusteringCount));

}  // namespace
}  // namespace widecore::cql
