#include "cluster/apply/registration_writer.h"

namespace redoguard {
namespace {

constexpr Duration kWriteInterval = 1s;

// Each subscription renews `lifetime`, but a stored one already covers the snapshots that it was stored with.
bool has_same_snapshots(const StoredRegistration& first, const StoredRegistration& second) {
  return first.instance == second.instance && first.snapshot_scns == second.snapshot_scns;
}

}  // namespace

RegistrationWriter::RegistrationWriter(EventLoop& loop, const std::string& site, FencingToken token,
                                       Duration timeout, const SnapshotRegistry& registry,
                                       std::vector<StoredRegistration> stored_registrations)
    : loop_(loop),
      token_(token),
      timeout_(timeout),
      registry_(registry),
      stored_registrations_(std::move(stored_registrations)),
      storage_(loop, {site, {}, Service::kPageStorage}),
      timer_(loop.create_timer([this] { write_if_changed(); })) {
  timer_->start_after(kWriteInterval);
}

void RegistrationWriter::write_if_changed() {
  const WriteRegistrations request{token_, registry_.list_long_registrations(loop_.get_time())};
  if (stored_registrations_ &&
      std::ranges::equal(*stored_registrations_, request.registrations, has_same_snapshots)) {
    return timer_->start_after(kWriteInterval);
  }
  stored_registrations_ = request.registrations;
  storage_.send_request(request, timeout_, [this](const Result<EmptyResponse>& response) {
    if (!response) stored_registrations_.reset();
    timer_->start_after(kWriteInterval);
  });
}

}  // namespace redoguard
