#include "cluster/control/protection_terms.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

bool has_equal_protection(const ProtectionTerm& first, const ProtectionTerm& second) {
  return first.mode == second.mode && first.synchronous_site == second.synchronous_site &&
         first.is_degraded == second.is_degraded;
}

// Whatever holds the commits of a later term with the same standby also holds those of the dropped one.
void trim_terms(std::vector<ProtectionTerm>& terms) {
  for (auto term = terms.begin(); terms.size() > kMaxEndedTermCount && term != terms.end();) {
    const bool is_redundant = std::any_of(term + 1, terms.end(), [&](const ProtectionTerm& later) {
      return later.get_standby() == term->get_standby() && later.isolation_timeout == term->isolation_timeout;
    });
    if (is_redundant && term != terms.begin()) (term - 1)->end_time = term->end_time;
    term = is_redundant ? terms.erase(term) : term + 1;
  }
}

}  // namespace

ProtectionTerm get_current_term(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  return {configuration.protection_term,  configuration.epoch,       configuration.protection_mode,
          configuration.synchronous_site, configuration.is_degraded, record.isolation_timeout};
}

std::vector<ProtectionTerm> list_live_terms(const ClusterRecord& record) {
  std::vector<ProtectionTerm> terms(
      std::ranges::lower_bound(record.ended_terms, record.first_live_term, {}, &ProtectionTerm::id),
      record.ended_terms.end());
  terms.push_back(get_current_term(record));
  return terms;
}

bool has_ended_live_term(const ClusterRecord& record) {
  return !record.ended_terms.empty() && record.ended_terms.back().id >= record.first_live_term;
}

bool is_live_standby(const ClusterRecord& record, const std::string& site) {
  return site != record.configuration.primary_site &&
         std::ranges::count(list_live_terms(record), site, &ProtectionTerm::get_standby) != 0;
}

const ProtectionTerm* find_last_ended_term(const ClusterRecord& record, const std::string& site) {
  const auto term = std::ranges::find(record.ended_terms.rbegin(), record.ended_terms.rend(), site,
                                      &ProtectionTerm::get_standby);
  return term == record.ended_terms.rend() ? nullptr : &*term;
}

bool is_term_of_current_epoch(const ClusterConfiguration& configuration, uint64_t term_id) {
  return term_id != 0 && term_id <= configuration.protection_term &&
         term_id / kEpochScnGap == configuration.version / kEpochScnGap;
}

std::vector<ProtectionChange> list_protection_changes(const ClusterRecord& record) {
  std::vector<ProtectionChange> changes;
  const std::vector<ProtectionTerm>& terms = record.ended_terms;
  for (size_t index = 0; index < terms.size(); ++index) {
    const ProtectionTerm next = index + 1 < terms.size() ? terms[index + 1] : get_current_term(record);
    if (terms[index].end_time == WallTime{} || has_equal_protection(terms[index], next)) continue;
    changes.push_back(
        {terms[index].end_time, next.epoch, next.mode, next.synchronous_site, next.is_degraded});
  }
  return changes;
}

void advance_term(const ClusterRecord& previous, ClusterRecord& next, WallTime time) {
  ClusterConfiguration& configuration = next.configuration;
  ProtectionTerm term = get_current_term(previous);
  if (configuration.epoch != term.epoch || next.isolation_timeout != term.isolation_timeout ||
      !has_equal_protection(term, get_current_term(next)))
    configuration.protection_term = configuration.version;
  if (configuration.protection_term == term.id) return;
  REDOGUARD_CHECK(configuration.protection_term > term.id, "term={} previous_term={}",
                  configuration.protection_term, term.id);
  std::vector<ProtectionTerm>& terms = next.ended_terms;
  // supersede_fork has appended the term that follows, which is no change by the operator.
  const auto position = std::ranges::upper_bound(terms, term.id, {}, &ProtectionTerm::id);
  if (position == terms.end()) term.end_time = time;
  terms.insert(position, std::move(term));
  trim_terms(terms);
  if (configuration.epoch != previous.configuration.epoch)
    next.first_live_term = configuration.protection_term;
}

}  // namespace redoguard
