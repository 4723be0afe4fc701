#pragma once

#include <cstdint>
#include <string>

#include "runtime/task.h"

namespace widecore {

enum class MetricDetail : uint8_t {
  // The series of all cores are summed. A gauge whose name ends in "_ratio" or "_seconds" takes
  // their maximum, and a name that starts with "widecore_core_" keeps its `core` label.
  node,
  // Every series has a `core` label.
  cores,
};

// Returns the metrics of all cores in the Prometheus text format.
Task<std::string> collect_metrics(MetricDetail detail);

}  // namespace widecore
