#pragma once

#include <absl/container/btree_map.h>

#include "commands/tools/verification_progress.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

// Confirms the values of one site by the checksums of their frames. The site reads each chunk of its streams
// once and in sequence, when a reference first points into it, so the order of the references does not
// matter.
class SegmentVerifier {
 public:
  // `chunks` are from list_chunks of an earlier object.
  SegmentVerifier(BlockingClient& client, std::string site, Duration timeout,
                  const std::vector<VerifiedChunk>& chunks = {});

  // Returns those of `references` that lie in no intact frame. Each may still be intact, such as one whose
  // frame begins in a deleted segment. A failed request confirms nothing.
  [[nodiscard]] std::vector<ValueReference> remove_intact_values(std::vector<ValueReference> references);
  [[nodiscard]] bool is_intact(const ValueReference& reference) const;
  [[nodiscard]] std::vector<VerifiedChunk> list_chunks() const;

 private:
  // The unread parts of the chunks that begin `distance` before those of `references`.
  [[nodiscard]] std::vector<StreamRange> list_unread_ranges(const std::vector<ValueReference>& references,
                                                            uint64_t distance) const;
  bool verify_ranges(const std::vector<StreamRange>& ranges);

  BlockingClient& client_;
  std::string site_;
  Duration timeout_;
  absl::btree_map<ValuePosition, VerifiedChunk> chunks_;  // By their starts.
};

}  // namespace redoguard
