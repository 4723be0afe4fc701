#include "runtime/preemptible_serialization.h"

#include <map>

#include "support/coroutine_test.h"

namespace widecore {
namespace {

struct Element {
  std::variant<int, std::string> value;
  WIDECORE_FIELDS(value)
};

struct Container {
  std::map<std::string, std::shared_ptr<const Element>> elements;
  std::vector<std::optional<Duration>> durations;
  WIDECORE_FIELDS(elements, durations)
};

Task<> set_flag(bool& flag) {
  co_await yield_now();
  flag = true;
}

TEST(PreemptibleSerializationTest, YieldsAndMatchesSerialize) {
  run_in_simulation([]() -> Task<> {
    Container container{{{"null", nullptr}}, {1s, std::nullopt}};
    for (int index = 0; index < 5000; ++index) {
      container.elements[std::to_string(index)] = std::make_shared<Element>(index);
    }
    bool has_other_task_run = false;
    spawn(set_flag(has_other_task_run));
    const ByteBuffer serialized = co_await serialize_preemptibly<Element>(container);
    EXPECT_TRUE(has_other_task_run);
    EXPECT_EQ(serialized.view(), serialize(container).view());
  });
}

}  // namespace
}  // namespace widecore
