#include "query/program/sequence_offer.h"

#include <algorithm>
#include <cmath>

namespace redoguard {
namespace {

// A statement that needs more of any of these runs on a snapshot, where it takes exactly what it needs.
constexpr double kMaxStatementDemand = 1024;
constexpr size_t kMaxOfferedValueCount = 8192;  // Per sequence.
constexpr size_t kMaxDemandCount = 32;          // The sequences of one statement.
constexpr uint32_t kMaxShortageCount = 32;
constexpr size_t kMaxRequiredValueCount = size_t{1} << 20;  // For a statement that has run on a snapshot.

constexpr double kDemandGrowthFactor = 4;
// Under concurrency an unused value becomes a gap, so one large call must not raise the demand for long. With
// this factor it wastes at most ten times what it has used.
constexpr double kDemandDecayFactor = 0.9;
constexpr double kMinDemand = 0.5;

}  // namespace

SequenceOffer::Entry& SequenceOffer::get_entry(uint64_t sequence_id,
                                               const std::shared_ptr<const Bytes>& definition) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.sequence_id == sequence_id && *entry.definition == *definition;
  });
  return found != entries_.end() ? *found : entries_.emplace_back(Entry{sequence_id, definition});
}

void SequenceOffer::add_demands(const SequenceDemands& demands) {
  for (const SequenceDemand& demand : demands) {
    Entry& entry = get_entry(demand.sequence_id, demand.definition);
    entry.expected_count += static_cast<size_t>(std::ceil(demand.value_count));
    ++entry.statement_count;
  }
}

std::vector<OfferedSequence> SequenceOffer::borrow_values() {
  std::vector<OfferedSequence> sequences;
  sequences.reserve(entries_.size());
  for (Entry& entry : entries_) {
    const size_t count =
        std::max(entry.required_count, std::min(entry.expected_count, kMaxOfferedValueCount));
    while (entry.values.size() < count) {
      const std::optional<BorrowedValue> borrowed = lender_.borrow_value(
          entry.sequence_id, *entry.definition, entry.values.size() < entry.required_count);
      if (!borrowed) break;
      entry.values.push_back(borrowed->value);
      if (borrowed->is_from_rewind) entry.rewound_count = entry.values.size();
    }
    sequences.push_back(
        {entry.sequence_id,
         *entry.definition,
         {reinterpret_cast<const char*>(entry.values.data()), entry.values.size() * sizeof(int64_t)}});
  }
  return sequences;
}

void SequenceOffer::settle_values(const CallReport* report) {
  // The sequence of lastval() comes last.
  const size_t first_index = report != nullptr ? report->last_sequence_index + 1 : 0;
  for (size_t position = 0; position < entries_.size(); ++position) {
    const size_t entry_index = (first_index + position) % entries_.size();
    Entry& entry = entries_[entry_index];
    const bool has_count = report != nullptr && entry_index < report->used_value_counts.size();
    const size_t used_count =
        has_count ? std::min<size_t>(report->used_value_counts[entry_index], entry.values.size()) : 0;
    for (size_t index = 0; index < used_count; ++index)
      lender_.record_used_value(entry.sequence_id, *entry.definition, entry.values[index]);
    for (size_t index = entry.values.size(); index-- > used_count;) {
      lender_.return_unused_value(entry.sequence_id, *entry.definition,
                                  {entry.values[index], index < entry.rewound_count});
    }
    entry.offered_count = entry.values.size();
    entry.had_expected_values = entry.offered_count >= entry.expected_count;
    entry.mean_used_count =
        static_cast<double>(used_count) / static_cast<double>(std::max<size_t>(entry.statement_count, 1));
    entry.values.clear();
    entry.expected_count = entry.statement_count = entry.rewound_count = 0;
  }
}

void SequenceOffer::update_demands(SequenceDemands& demands) const {
  for (SequenceDemand& demand : demands) {
    for (const Entry& entry : entries_) {
      if (entry.sequence_id != demand.sequence_id || *entry.definition != *demand.definition) continue;
      demand.value_count =
          std::clamp(entry.mean_used_count, demand.value_count * kDemandDecayFactor, kMaxStatementDemand);
    }
  }
  std::erase_if(demands, [](const SequenceDemand& demand) { return demand.value_count < kMinDemand; });
}

bool SequenceOffer::handle_shortage(const MissingSequence& missing, SequenceDemands& demands) {
  const auto definition = std::make_shared<const Bytes>(missing.definition);
  Entry& entry = get_entry(missing.id, definition);
  entry.required_count = entry.offered_count + 1;
  const auto demand = std::ranges::find(demands, missing.id, &SequenceDemand::sequence_id);
  if (demand == demands.end()) {
    if (demands.size() == kMaxDemandCount) return false;
    demands.push_back({missing.id, definition});
  } else if (*demand->definition != missing.definition) {
    demand->definition = definition;
  } else if (entry.had_expected_values) {
    if (demand->value_count >= kMaxStatementDemand) {
      demand->value_count = 1;
      return false;
    }
    demand->value_count = std::min(std::ceil(demand->value_count) * kDemandGrowthFactor, kMaxStatementDemand);
  }
  // Repeating a long run for each step would cost more than the snapshot.
  return !missing.is_long_run && entry.required_count <= kMaxOfferedValueCount &&
         ++shortage_count_ <= kMaxShortageCount;
}

bool SequenceOffer::require_values(const MissingSequence& missing, size_t min_count) {
  Entry& entry = get_entry(missing.id, std::make_shared<const Bytes>(missing.definition));
  entry.required_count = std::max(min_count, static_cast<size_t>(kDemandGrowthFactor) * entry.offered_count);
  return entry.required_count <= kMaxRequiredValueCount && ++shortage_count_ <= kMaxShortageCount;
}

}  // namespace redoguard
