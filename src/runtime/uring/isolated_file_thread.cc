#include "runtime/uring/isolated_file_thread.h"

#include <memory>

namespace widecore {

Task<> IsolatedFileThread::run_job(absl::FunctionRef<void()> job) {
  co_await client_.run_job([&] { run_timed_job(job); });
}

void IsolatedFileThread::close_descriptor(FileDescriptor descriptor) {
  struct CloseRequest {
    IsolatedFileThread& thread;
    int descriptor;
  };
  const auto handle_request = [](void* argument, SchedulingClass) {
    const std::unique_ptr<CloseRequest> request(static_cast<CloseRequest*>(argument));
    request->thread.run_timed_job([&] { close(request->descriptor); });
  };
  client_.send_message({handle_request, new CloseRequest{*this, descriptor.release()}});
}

Duration IsolatedFileThread::get_job_duration() const {
  const Clock::time_point start_time = job_start_time_.load();
  return start_time == kIdle ? Duration() : Clock::now() - start_time;
}

void IsolatedFileThread::run_timed_job(absl::FunctionRef<void()> job) {
  job_start_time_.store(Clock::now());
  job();
  job_start_time_.store(kIdle);
}

}  // namespace widecore
