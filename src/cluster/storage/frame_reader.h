#pragma once

#include "cluster/storage/redo_stream.h"

namespace redoguard::storage {

// Reads the retained redo of one stream.
class FrameReader {
 public:
  FrameReader(const RedoContext& context, const RedoStream& stream);

  // With kCorruption, sets `damage_start` to the start of the damaged frame.
  Task<Result<FrameRange>> read_frames(ReadFrames request, StreamPosition& damage_start);

 private:
  struct ReadAhead {
    ReadFrames request;
    uint64_t truncation_count = 0;
    Future<ValidFrames> frames;
  };

  Task<ValidFrames> read_valid_frames(ReadFrames request, RedoOffset limit);
  [[nodiscard]] bool is_read_ahead(const ReadFrames& request) const;
  // A reader learns its next offset only from a response, so it cannot overlap its reads by itself.
  void start_read_ahead(const ReadFrames& request);
  Task<> run_read_ahead();

  const RedoContext& context_;
  const RedoStream& stream_;
  std::optional<ReadAhead> read_ahead_;
  std::unique_ptr<Timer> read_ahead_timer_;  // Releases an unused one, which holds at least a whole frame.
  TaskScope tasks_;
};

}  // namespace redoguard::storage
