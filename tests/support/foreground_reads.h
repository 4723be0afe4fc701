#pragma once

#include "runtime/file.h"
#include "support/coroutine_test.h"

namespace widecore {

// Keeps one foreground read in flight on the current core, so that background disk work is paced.
inline Task<> start_foreground_reads() {
  const auto read_continually = []() -> Task<> {
    CO_ASSERT_OK(co_await replace_file("/foreground", "x"));
    const File file = (co_await open_file("/foreground", OpenMode::read_only)).value();
    // The scheduler estimates costs from the latency of background requests.
    EXPECT_OK(co_await run_in_class(SchedulingClass::scan, file.read_at(0, 1)));
    while (true) EXPECT_OK(co_await file.read_at(0, 1));
  };
  spawn(SchedulingClass::read, read_continually());
  co_await sleep_for(50ms);
}

}  // namespace widecore
