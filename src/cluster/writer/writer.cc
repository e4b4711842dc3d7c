#include "cluster/writer/writer.h"

#include "cluster/writer/primary_writer.h"

namespace redoguard {

Writer::Writer(Runtime& runtime, InstanceIdentity identity, WriterSettings settings, LogSettings log_settings,
               ProgramExecutor& executor)
    : loop_(runtime.create_monitored_loop("writer")),
      identity_(std::move(identity)),
      settings_(settings),
      log_settings_(log_settings),
      executor_(executor),
      server_(loop_, Service::kWriter),
      link_preparer_(loop_, identity_, Service::kWriter, server_, [this] { return find_links(); }),
      signal_(loop_, [this] {
        if (primary_) primary_->schedule_batch();
      }) {
  handle_peer_messages<RequestPage, TransferPage, GrantPage, ReleasePage, ReplaceHint, DemandPage,
                       AnnounceRowLocks, AcknowledgeRowLocks, RevokeRowLocks, ReleaseRowLocks,
                       ReportLongRun>();
  handle_link_messages(server_, [this] { return find_links(); });
}

Writer::~Writer() = default;

template <typename... Messages>
void Writer::handle_peer_messages() {
  (server_.handle_notification<Messages>([this](const Messages& message, PeerId) {
    if (primary_) primary_->process_message(message);
  }),
   ...);
}

MemberLinks* Writer::find_links() { return primary_ ? &primary_->get_context().links : nullptr; }

void Writer::attach_channel(std::shared_ptr<WriterChannel> channel) {
  loop_.post_task([this, channel = std::move(channel)] {
    primary_.reset();
    if (!channel) return;
    primary_ = std::make_unique<PrimaryWriter>(
        PrimaryWriter::Dependencies{loop_, identity_, settings_, log_settings_, executor_, signal_, channel});
  });
}

// The end of the role changes the membership, which releases all locks.
void Writer::release_locks(uint64_t owner_id) {
  loop_.post_task([this, owner_id] {
    if (primary_) primary_->release_locks(owner_id);
  });
}

}  // namespace redoguard
