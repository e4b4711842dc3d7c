#pragma once

#include <mutex>

#include "common/protocol/commit.h"

namespace redoguard {

// Requests on their way from the session threads to the log loop. The number of sessions bounds it.
class SubmissionQueue {
 public:
  // Thread-safe.
  void add_request(CommitRequest request, CommitCallback callback) {
    const std::lock_guard lock(mutex_);
    submissions_.push_back({std::move(request), std::move(callback)});
  }

  // Passes each request and its callback to `process`, and returns their number.
  size_t take_requests(auto process) {
    {
      const std::lock_guard lock(mutex_);
      submissions_.swap(taken_submissions_);
    }
    for (auto& [request, callback] : taken_submissions_) process(std::move(request), std::move(callback));
    const size_t request_count = taken_submissions_.size();
    taken_submissions_.clear();
    return request_count;
  }

  // Passes `refusal` to the callbacks of the requests that the loop has not taken. Thread-safe.
  void refuse_requests(const CommitResult& refusal) {
    std::unique_lock lock(mutex_);
    const std::vector<Submission> submissions = std::exchange(submissions_, {});
    lock.unlock();
    for (const Submission& submission : submissions) submission.callback(refusal);
  }

 private:
  struct Submission {
    CommitRequest request;
    CommitCallback callback;
  };

  std::mutex mutex_;
  std::vector<Submission> submissions_;
  std::vector<Submission> taken_submissions_;
};

}  // namespace redoguard
