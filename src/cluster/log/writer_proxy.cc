#include "cluster/log/writer_proxy.h"

#include "common/base/check.h"
#include "common/base/mutation.h"

namespace redoguard {
namespace {

std::pair<uint32_t, uint64_t> get_key(const TransactionId& id) { return {id.origin.value, id.number}; }

}  // namespace

void WriterProxy::add_task(const TaskHeader& header, SharedBytes program) {
  ++task_count_;
  if (header.id.origin != context_.identity.instance) forwarded_ids_.insert(get_key(header.id));
  input_.tasks.push_back({header, std::move(program)});
}

void WriterProxy::send_input(const WriterControl& control, Scn published_scn, uint64_t max_records_size) {
  input_.max_records_size = max_records_size;
  input_.control = control;
  input_.protected_scn = context_.protection.get_protected_vector()[context_.own_stream];
  input_.published_scn = published_scn;
  channel_.send_input(input_);
}

void WriterProxy::add_results(const std::vector<ResultHeader>& results, const SharedBytes& outputs,
                              TimePoint deadline) {
  REDOGUARD_CHECK(results.size() <= task_count_, "result_count={} task_count={}", results.size(),
                  task_count_);
  task_count_ -= results.size();
  visit_parts(results, outputs, [&](const ResultHeader& header, SharedBytes output) {
    if (header.id.origin != context_.identity.instance) forwarded_ids_.erase(get_key(header.id));
    if (!is_mutation_enabled(Mutation::kPlainLamportClock))
      context_.peers.announce_scn(header.dependencies.get_maximum());
    if (header.scn != Scn{}) ++context_.statistics.commit_count;
    results_.add_reply(header.dependencies, deadline, {header, std::move(output)});
  });
}

// A record is appended in the same step that adds its result.
UnfinishedPrograms WriterProxy::find_unfinished_programs(std::vector<TransactionId> ids) const {
  std::erase_if(ids, [this](const TransactionId& id) { return !forwarded_ids_.contains(get_key(id)); });
  return {std::move(ids), context_.peers.get_durable_offset(context_.own_stream)};
}

void WriterProxy::release_results(Scn accepted_scn) {
  const Scn confirmed_scn =
      is_mutation_enabled(Mutation::kPlainLamportClock) ? kMaxScn : context_.peers.get_confirmed_scn();
  ScnVector limit = ScnVector::make_uniform(confirmed_scn, kMaxStreamCount);
  if (!is_mutation_enabled(Mutation::kAnswerBeforeAccepted))
    limit[context_.own_stream] = std::min(confirmed_scn, accepted_scn);
  const auto deliver = [this](const HeldResult& result) { deliver_result(result.header, result.output); };
  results_.release_covered(limit, deliver);
  expired_results_.release_covered(limit, deliver);
  forwarded_results_.send_batches();
}

void WriterProxy::expire_results(const Expiry& expiry) {
  const TimePoint now = context_.loop.get_time();
  expired_results_.release_expired(context_.is_leaving ? TimePoint::max() : now, [](const HeldResult&) {});
  results_.release_expired(expiry.time, [&](const HeldResult& result) {
    if (result.header.scn != Scn{} && result.header.id.origin != context_.identity.instance) {
      // Once this instance has left, the origin learns the outcome from the stream.
      if (context_.is_leaving) return;
      expired_results_.add_reply(result.header.dependencies, now + failure_timing::kEvictionTimeout, result);
    }
    deliver_result({.id = result.header.id,
                    .outcome = expiry.get_outcome(result.header.scn),
                    .size = static_cast<uint32_t>(expiry.reason.size())},
                   SharedBytes(expiry.reason));
  });
  forwarded_results_.send_batches();
}

void WriterProxy::deliver_result(const ResultHeader& header, const SharedBytes& output) {
  if (header.id.origin == context_.identity.instance) return on_own_result_(header, output.get_span());
  forwarded_results_.add_part(context_.links.get_member(header.id.origin), header, output);
}

}  // namespace redoguard
