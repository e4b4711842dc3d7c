#pragma once

#include <list>

#include "cluster/storage/redo/redo_stream.h"

namespace redoguard::storage {

// Reads the retained redo of one stream.
class FrameReader {
 public:
  FrameReader(const RedoContext& context, const RedoStream& stream);

  // With kCorruption, sets `corruption_start` to the start of the corrupt frame.
  Task<Result<FrameRange>> read_frames(ReadFrames request, StreamPosition& corruption_start);

 private:
  struct StartedRead {
    ReadFrames request;
    uint64_t truncation_count = 0;
  };
  struct ReadAhead : StartedRead {
    Future<ValidFrames> frames;
  };
  struct ActiveRead : StartedRead {
    std::vector<Future<ValidFrames>> followers;
  };

  Task<ValidFrames> read_valid_frames(ReadFrames request, RedoOffset limit);
  Task<ValidFrames> read_shared_frames(ReadFrames request, RedoOffset limit);
  [[nodiscard]] bool is_same_read(const StartedRead& read, const ReadFrames& request) const;
  // A reader learns its next offset only from a response, so it cannot overlap its reads by itself.
  void start_read_ahead(const ReadFrames& request);
  Task<> run_read_ahead();

  const RedoContext& context_;
  const RedoStream& stream_;
  std::list<ActiveRead> active_reads_;
  std::optional<ReadAhead> read_ahead_;
  std::unique_ptr<Timer> read_ahead_timer_;  // Releases an unused one, which holds at least a whole frame.
  TaskScope tasks_;
};

}  // namespace redoguard::storage
