#pragma once

#include <absl/container/inlined_vector.h>

#include "query/program/writer_calls.h"

namespace redoguard {

// A value that is neither used nor available to other statements.
struct BorrowedValue {
  int64_t value = 0;
  bool is_from_rewind = false;  // An undone statement of the same round has used it.
};

// Lends the sequence values of a session. `sequence` is an encoded sql::NamedSequence.
class SequenceLender : public sql::SequenceSource {
 public:
  // Unless `is_required`, it returns nullopt instead of reserving values of a sequence that is rarely used.
  // May wait, and throws sql::SqlError.
  virtual std::optional<BorrowedValue> borrow_value(uint64_t sequence_id, ByteSpan sequence,
                                                    bool is_required) = 0;
  // As if nextval had returned `value`.
  virtual void record_used_value(uint64_t sequence_id, ByteSpan sequence, int64_t value) = 0;
  // Called in the reverse order of borrow_value.
  virtual void return_unused_value(uint64_t sequence_id, ByteSpan sequence, BorrowedValue value) = 0;
  // The commit has not used the last value that its transaction took. `value` is the last one that it has
  // used.
  virtual void correct_current_value(uint64_t sequence_id, std::optional<int64_t> value) = 0;
  [[nodiscard]] virtual size_t mark_position() = 0;
  // Undoes the calls since mark_position gave `position`. Nothing that contains their values may have been
  // sent or committed.
  virtual void return_values(size_t position) = 0;
};

// How many values of one sequence a statement will probably take on the writer.
struct SequenceDemand {
  uint64_t sequence_id = 0;
  std::shared_ptr<const Bytes> definition;
  double value_count = 1;  // The recent maximum, which decays.
};

using SequenceDemands = std::vector<SequenceDemand>;

// The sequence values that the requests of one transaction carry for the writer. After a request without a
// known outcome its values are never returned, so none is used twice.
class SequenceOffer {
 public:
  explicit SequenceOffer(SequenceLender& lender) : lender_(lender) {}

  // Adds the demands of one statement to the next borrow_values.
  void add_demands(const SequenceDemands& demands);
  // The result is valid until settle_values. Throws like SequenceLender::borrow_value.
  [[nodiscard]] std::vector<OfferedSequence> borrow_values();
  // Ends a request. `report` is nullptr if nothing that depends on its values can be seen or committed.
  void settle_values(const CallReport* report);
  // Moves the demands of one statement towards the usage of the last request.
  void update_demands(SequenceDemands& demands) const;
  // The statement with `demands` has stopped in the last request. Returns whether to send another.
  [[nodiscard]] bool handle_shortage(const MissingSequence& missing, SequenceDemands& demands);
  // The same for a statement that cannot move to a snapshot, because it has already run there. The next
  // request has at least `min_count` values.
  [[nodiscard]] bool require_values(const MissingSequence& missing, size_t min_count);

 private:
  struct Entry {
    uint64_t sequence_id = 0;
    std::shared_ptr<const Bytes> definition;
    size_t required_count = 0;  // A run has needed this many.
    size_t expected_count = 0;  // These two are sums over add_demands.
    size_t statement_count = 0;
    size_t offered_count = 0;  // These two describe the last request.
    double mean_used_count = 0;
    bool had_expected_values = false;
    absl::InlinedVector<int64_t, 4> values;
    size_t rewound_count = 0;  // The first of `values` have BorrowedValue::is_from_rewind.
  };

  Entry& get_entry(uint64_t sequence_id, const std::shared_ptr<const Bytes>& definition);

  SequenceLender& lender_;
  absl::InlinedVector<Entry, 4> entries_;
  uint32_t shortage_count_ = 0;
};

}  // namespace redoguard
