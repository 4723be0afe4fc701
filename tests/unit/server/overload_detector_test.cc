#include "server/overload_detector.h"

#include <gtest/gtest.h>

#include <deque>

namespace widecore::server {
namespace {

const MonotonicTime kStartTime = MonotonicTime() + 1h;

TEST(ArrivalLogTest, FrameHasArrivalTimeOfItsLastByte) {
  ArrivalLog log;
  log.record_input(150, kStartTime, /*has_waited=*/true);
  log.record_input(300, kStartTime + 1ms, /*has_waited=*/true);
  EXPECT_EQ(log.consume_frame(100), kStartTime);
  log.record_input(200, kStartTime + 2ms, /*has_waited=*/false);
  EXPECT_EQ(log.consume_frame(100), kStartTime + 1ms);
  log.record_input(200, kStartTime + 3ms, /*has_waited=*/false);
  EXPECT_EQ(log.consume_frame(100), kStartTime + 1ms);
  EXPECT_EQ(log.consume_frame(100), kStartTime + 2ms);
  EXPECT_EQ(log.estimate_frame_count(), 0);
}

// A core that executes 100 requests per millisecond, and rejects requests at no cost.
class CoreModel {
 public:
  struct Counts {
    int executed = 0;
    int shed = 0;
    int hot_key_shed = 0;
    Duration max_delay{};
  };

  explicit CoreModel(Duration max_queue_delay = 50ms)
      : detector_(max_queue_delay, [this] { return queue_.size(); }) {}

  // Requests do not arrive while `max_queue_length` are queued.
  Counts run_traffic(Duration duration, int requests_per_ms, bool is_hot_key = false,
                     size_t max_queue_length = SIZE_MAX) {
    Counts counts;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100us) {
      for (int count = 0; count < requests_per_ms / 10 && queue_.size() < max_queue_length; ++count)
        queue_.push_back(now_);
      for (int capacity = 10; capacity > 0 && !queue_.empty(); queue_.pop_front()) {
        counts.max_delay = std::max(counts.max_delay, now_ - queue_.front());
        if (!detector_.admit_request(now_ - queue_.front(), now_)) {
          ++counts.shed;
        } else if (is_hot_key && detector_.should_shed_hot_key(now_)) {
          ++counts.hot_key_shed;
        } else {
          ++counts.executed;
          --capacity;
        }
      }
    }
    return counts;
  }
  void pause_for(Duration duration, int requests_per_ms = 0) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100us)
      queue_.insert(queue_.end(), requests_per_ms / 10, now_);
  }

 private:
  MonotonicTime now_ = kStartTime;
  std::deque<MonotonicTime> queue_;
  OverloadDetector detector_;
};

TEST(OverloadDetectorTest, ShedsExcessWithShortQueueAndStopsAfterOverload) {
  CoreModel core;
  EXPECT_LT(core.run_traffic(1s, 300).max_delay, 60ms);
  const CoreModel::Counts overload = core.run_traffic(1s, 300);
  EXPECT_EQ(overload.executed, 100'000);
  EXPECT_NEAR(overload.shed, 200'000, 1000);
  EXPECT_LT(overload.max_delay, 3ms);

  core.run_traffic(300ms, 50);
  EXPECT_EQ(core.run_traffic(10ms, 300).shed + core.run_traffic(1s, 50).shed, 0);
}

TEST(OverloadDetectorTest, BoundedConcurrencyGetsBackPressureEvenAfterPause) {
  CoreModel core;
  EXPECT_EQ(core.run_traffic(1s, 300, false, 2000).shed, 0);
  core.pause_for(1s);
  EXPECT_EQ(core.run_traffic(1s, 300, false, 2000).shed, 0);
}

TEST(OverloadDetectorTest, ZeroMaxQueueDelayDisablesShedding) {
  EXPECT_EQ(CoreModel(0ms).run_traffic(1s, 300).shed, 0);
}

TEST(OverloadDetectorTest, HotKeyIsShedBeforeOtherRequestsButNotForShortBurst) {
  CoreModel core;
  EXPECT_EQ(core.run_traffic(4ms, 300, true).hot_key_shed, 0);
  EXPECT_EQ(core.run_traffic(1s, 50, true).hot_key_shed, 0);
  EXPECT_EQ(core.run_traffic(1s, 300, true).shed, 0);
  const CoreModel::Counts counts = core.run_traffic(1s, 300, true);
  EXPECT_EQ(counts.executed, 100'000);
  EXPECT_LT(counts.max_delay, 1ms);
}

TEST(OverloadDetectorTest, HotKeyIsNotShedForASeriesOfShortPauses) {
  CoreModel core;
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(core.run_traffic(100us, 200, true).hot_key_shed, 0);
    core.pause_for(3ms);
    EXPECT_EQ(core.run_traffic(4ms, 50, true).hot_key_shed, 0);
  }
}

TEST(OverloadDetectorTest, HotKeyIsNotShedWhileTheQueueOfALongPauseDrains) {
  CoreModel core;
  core.pause_for(40ms, 50);
  EXPECT_EQ(core.run_traffic(1s, 50, true).hot_key_shed, 0);
}

TEST(OverloadDetectorTest, ExaminesKeysOnlyAfterAHotKeyRejection) {
  OverloadDetector detector(50ms, [] { return 0; });
  MonotonicTime now = kStartTime;
  while (!detector.should_shed_hot_key(now)) detector.admit_request(10ms, now += 1ms);
  EXPECT_FALSE(detector.expects_hot_key_rejection(now));
  detector.record_hot_key_rejection(now);
  EXPECT_TRUE(detector.expects_hot_key_rejection(now));
}

}  // namespace
}  // namespace widecore::server
