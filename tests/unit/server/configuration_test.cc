#include "server/configuration.h"

#include <gmock/gmock.h>

#include "support/coroutine_test.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns the error of loading and validating `yaml`, or an empty string.
std::string get_configuration_error(const std::string& yaml) {
  Configuration configuration;
  Result<> result = apply_yaml_settings(configuration, yaml);
  if (result) result = validate_configuration(configuration);
  return result ? "" : result.error().message;
}

TEST(ConfigurationTest, DefaultsAreValidAndListenOnLoopback) {
  EXPECT_EQ(get_configuration_error(""), "");
  EXPECT_EQ(format_ip_address(Configuration().listen_address), "127.0.0.1");
}

TEST(ConfigurationTest, ParsesEachTypeOfValue) {
  Configuration configuration;
  ASSERT_OK(apply_yaml_settings(configuration,
                                "seeds: [a, 'b:7001']\ncpus: 0-2, 8\nmemory_per_core: 2GiB\n"
                                "listen_address: '::1'\nread_timeout_ms: 50\nlog_level: debug\n"));
  EXPECT_THAT(configuration.seeds, ElementsAre("a", "b:7001"));
  EXPECT_THAT(configuration.cpus.ids, ElementsAre(0, 1, 2, 8));
  EXPECT_EQ(configuration.memory_per_core.bytes, 2_GiB);
  EXPECT_TRUE(configuration.listen_address.is_ipv6);
  EXPECT_EQ(configuration.read_timeout_ms, 50ms);
  EXPECT_EQ(configuration.log_level, LogLevel::debug);
}

TEST(ConfigurationTest, FormattedConfigurationLoadsUnchanged) {
  const Configuration original{.cluster_name = "a: #b\n'c",
                               .rack = "null",
                               .seeds = {"[::1]:7000", "b"},
                               .cpus = {{3, 4, 5, 0, 0}},
                               .memory_per_core = {1536_MiB}};
  Configuration loaded;
  ASSERT_OK(apply_yaml_settings(loaded, format_configuration(original)));
  EXPECT_EQ(loaded.cluster_name, original.cluster_name);
  EXPECT_EQ(loaded.cpus.ids, original.cpus.ids);
  EXPECT_EQ(format_configuration(loaded), format_configuration(original));
}

TEST(ConfigurationTest, AcceptsByteOrderMarkAndCrlf) {
  Configuration configuration;
  ASSERT_OK(apply_yaml_settings(configuration, "\xEF\xBB\xBFrack: r2\r\n# note\r\ncores: 3\r\n"));
  EXPECT_EQ(configuration.rack, "r2");
  EXPECT_EQ(configuration.cores, 3);
}

TEST(ConfigurationTest, AcceptsDocumentMarkersAndCarriageReturns) {
  for (const char* yaml : {"%YAML 1.2\n---\ncores: 3\n...\n", "---\n---\ncores: 3\n---\n# end\n",
                           "# note\rcores: 3\r"}) {
    Configuration configuration;
    ASSERT_OK(apply_yaml_settings(configuration, yaml));
    EXPECT_EQ(configuration.cores, 3) << yaml;
  }
}

TEST(ConfigurationTest, AcceptsUpperCaseKeywordsAndSpaceBeforeUnit) {
  Configuration configuration;
  ASSERT_OK(apply_yaml_settings(
      configuration,
      "cql_tls: True\ntracked_reads: FALSE\nlog_level: ERROR\nmemory_per_core: 4 GB"));
  EXPECT_TRUE(configuration.cql_tls);
  EXPECT_FALSE(configuration.tracked_reads);
  EXPECT_EQ(configuration.log_level, LogLevel::error);
  EXPECT_EQ(configuration.memory_per_core.bytes, 4_GiB);
}

TEST(ConfigurationTest, ErrorsNameTheSetting) {
  for (const auto& [yaml, expected_text] : std::vector<std::pair<std::string, std::string>>{
           {"cql_prot: 1", "unknown setting 'cql_prot'"},
           {"cql_port: 70000", "'cql_port' has invalid value '70000'"},
           {"cql_port: 0", "from 1 to 65535"},
           {"cores: -1", "'cores'"},
           {"cores:", "'cores'"},
           {"cores: 1\ncores: 2", "'cores' appears twice"},
           {"cpus: 5-2", "'cpus'"},
           {"cpus: 0-4000000000", "'cpus'"},
           {"memory_per_core: 1K", "from 64M to 1T"},
           {"memory_per_core: 99999999999T", "expected a size"},
           {"rack: {a: b}", "'rack' must be a scalar"},
           {"rack: ''", "'rack' must not be empty"},
           {"rack: caf\xE9", "'rack' must be UTF-8"},
           {"seeds: 'a:port'", "'seeds'"},
           {"listen_address: 0.0.0.0", "'listen_address'"},
           {"http_port: 9042", "'cql_port' and 'http_port'"},
           {"rack: a\ncores: [1", "invalid YAML at line 2"},
           {"rack: a\n---\ncores: 2\n", "second YAML document starts at line 3"},
           {"rack: a\n...\ncores: 2\n", "second YAML document"},
           {"  rack: a\ncores: 2\n", "second YAML document"},
           {"{rack: a}\ncores: 2\n", "second YAML document"},
           {"rack: \"a\ncores: 2\n", "invalid YAML"},
           {"rack: a\n%cores: 2\n", "line 2 is an unsupported YAML directive"},
           {"rack:\u00a0a\ncores: 2", "line 1 has a no-break space"},
           {"rack: !env RACK", "'rack' has the unsupported YAML tag !env"},
           {"data_directory: [/a, /b]", "'data_directory' takes one value"},
           {"text", "name: value"}}) {
    EXPECT_THAT(get_configuration_error(yaml), HasSubstr(expected_text)) << yaml;
  }
}

TEST(ConfigurationTest, CoresThatShareCpusDoNotPoll) {
  const RuntimeOptions exclusive = make_runtime_options({}, {4, 6});
  EXPECT_THAT(exclusive.cpus, ElementsAre(4, 6));
  EXPECT_GT(exclusive.idle_poll_duration, 0us);
  const RuntimeOptions shared = make_runtime_options({.cores = 3}, {4, 6});
  EXPECT_THAT(shared.cpus, ElementsAre(4, 6, 4));
  EXPECT_EQ(shared.idle_poll_duration, 0us);
}

}  // namespace
}  // namespace widecore::server
