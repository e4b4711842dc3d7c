#pragma once

#include "cluster/log/settings.h"
#include "cluster/writer/committer.h"
#include "cluster/writer/value_storage.h"

namespace redoguard {

// The state that the parts of a PrimaryWriter share.
struct WriterContext {
  EventLoop& loop;
  const InstanceIdentity& identity;
  const WriterSettings& settings;
  const LogSettings& log_settings;
  ProgramExecutor& executor;
  WriterChannel& channel;
  const StreamIndex stream_count;
  const std::function<void()> schedule_batch;
  const PageOwnership::Callbacks page_callbacks;

  MemberLinks links{loop, identity, Service::kWriter, channel.get_clock()};
  ValueStorage value_storage{loop, identity.site, get_own_stream(identity.instance), schedule_batch};
  PageOwnership ownership{loop, identity.site, settings, links, page_callbacks};
  TransactionTable<WriterTransaction> transactions;
  PageAcquirer acquirer{ownership, transactions};
  AccessSampler sampler{executor, identity.instance};
  Committer committer{channel, log_settings.reference_horizon, transactions, ownership, acquirer, sampler};
  TimePoint batch_time;
  // From the last WriterInput.
  Scn protected_scn;
  Scn published_scn;
  uint64_t max_records_size = 0;
  const WriterControl* control = nullptr;

  // Whether `transaction` is short, and its origin might select another executor now. It then returns there
  // instead of waiting for pages, because it would take the hot pages from the new executor.
  [[nodiscard]] bool has_outdated_placement(const WriterTransaction& transaction) const {
    const TaskHeader& task = transaction.task.header;
    if ((transaction.is_sliced && !transaction.is_escalated) || task.routing_key.needs_coordinator)
      return false;
    if (task.id.origin == identity.instance) return task.placement_version != control->placement_version;
    return task.placement_version.routes_version < control->placement_version.routes_version;
  }

  // Call it when `transaction`, or the run that it waits for, has advanced.
  void extend_deadline(WriterTransaction& transaction) const {
    transaction.deadline = std::max(transaction.deadline, batch_time + log_settings.commit_timeout);
  }
};

}  // namespace redoguard
