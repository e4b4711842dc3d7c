#include "cluster/log/stream_set.h"

#include "common/base/mutation.h"

namespace redoguard {

StreamSet::StreamSet(LogContext& context, SiteConnectionsMap& connections,
                     const ShippingSettings& shipping_settings, std::function<void()> on_progress)
    : context_(context), shipping_settings_(shipping_settings), on_progress_(std::move(on_progress)) {
  for (const SiteTopology& site : context.identity.sites) {
    if (site.name == context.identity.site) continue;
    shippers_.push_back(std::make_unique<Shipper>(context.loop, connections.at(site.name), context.identity,
                                                  site, shipping_settings, static_cast<ShipperHost&>(*this)));
  }
}

void StreamSet::change_membership() {
  const SiteView& view = *context_.state.view;
  if (!feed_ || feed_->get_applier_token() != view.applier.token) {
    feed_.emplace(context_.loop, context_.identity.site, view.applier, view.record.configuration.epoch,
                  on_progress_);
    feed_->handle_open_parts(std::bind_front(&StreamSet::process_open_parts, this));
    offer_frames(context_.own_stream, {});
  }
  for (StreamIndex stream = 0; stream < view.stream_writers.size(); ++stream) {
    const Assignment& assignment = view.stream_writers[stream];
    if (const auto current = streams_.find(stream); current != streams_.end()) {
      if (current->second->get_appender().get_token() == assignment.token) continue;
      for (const auto& shipper : shippers_) shipper->remove_stream(stream);
      streams_.erase(current);
    }
    if (assignment.instance == context_.identity.instance) add_stream(stream, assignment.token);
  }
}

void StreamSet::add_stream(StreamIndex stream, FencingToken token) {
  StreamAppender::Callbacks callbacks;
  callbacks.on_open = [this, stream] {
    LogStream& opened = *streams_.at(stream);
    context_.peers.get_own_state().durable_offsets[stream] = opened.get_appender().get_durable_tail().offset;
    for (const auto& shipper : shippers_) shipper->add_stream(stream, opened.get_recent_frames());
    on_progress_();
  };
  callbacks.on_durable = [this, stream](const FrameBatch& batch) { process_durable_frames(stream, batch); };
  callbacks.on_accepted = [this, stream](const FramesAccepted&) {
    for (const auto& shipper : shippers_) shipper->ship_stream(stream);
    if (stream == context_.own_stream) on_progress_();
  };
  if (stream == context_.own_stream) {
    callbacks.on_durable_vector = std::bind_front(&StreamSet::process_durable_vector, this);
  }
  streams_[stream] = std::make_unique<LogStream>(context_, stream, token, std::move(callbacks));
}

void StreamSet::process_durable_vector(const DurableVector& durable) {
  if (durable.epoch != context_.get_configuration().epoch) return;
  ProtectionTracker& protection = context_.protection;
  const ScnVector previous = protection.get_protected_vector();
  const Scn appended_scn = get_own_stream().get_appender().get_appended_tail().scn;
  const bool completes_appends = protection.get_primary_vector()[context_.own_stream] < appended_scn &&
                                 appended_scn <= durable.scns[context_.own_stream];
  protection.process_primary_vector(durable.scns);
  // A promoted standby reveals the last commits before an idle period only if it has learned of their flush.
  for (const auto& shipper : shippers_) {
    if (completes_appends && protection.is_synchronous(shipper->get_site())) shipper->request_report();
  }
  if (protection.get_protected_vector() != previous) on_progress_();
}

void StreamSet::process_durable_frames(StreamIndex stream, const FrameBatch& batch) {
  context_.peers.get_own_state().durable_offsets[stream] = batch.end.offset;
  RedoOffset needed_offset = batch.end.offset;
  for (const auto& shipper : shippers_) {
    shipper->ship_stream(stream);
    needed_offset = std::min(needed_offset, shipper->get_needed_offset(stream));
  }
  offer_frames(stream, batch.frames);
  streams_.at(stream)->get_recent_frames().trim_batches(needed_offset, shipping_settings_.recent_frames_size);
  on_progress_();
}

void StreamSet::process_open_parts(const OpenParts& parts) {
  const auto stream = streams_.find(parts.stream);
  if (stream != streams_.end() && stream->second->are_parts_abandoned(parts))
    abandoned_part_scns_[parts.stream] = std::max(abandoned_part_scns_[parts.stream], parts.first_scn);
}

void StreamSet::offer_frames(StreamIndex stream, const SharedBytes& frames) {
  offered_protected_scn_ = context_.protection.get_protected_scn();
  feed_->offer_frames(stream, offered_protected_scn_, frames);
}

void StreamSet::set_leased_time(WallTime leased_time) {
  for (const auto& [index, stream] : streams_) stream->set_leased_time(leased_time);
}

TimePoint StreamSet::append_heartbeats(Scn sealable_scn, TimePoint now) {
  const LogSettings& settings = context_.settings;
  Duration delay =
      get_apply_progress().may_delay_offers ? settings.lazy_heartbeat_delay : settings.heartbeat_delay;
  // No commit waits for a heartbeat, so admission alone would not limit their backlog on a slow link.
  if (get_credit().records_size == 0) delay = settings.heartbeat_interval;
  TimePoint next_time = TimePoint::max();
  for (const auto& [index, stream] : streams_) {
    const Scn scn = index == context_.own_stream ? sealable_scn : context_.clock.get_scn();
    next_time = std::min(next_time, stream->append_heartbeat_if_due(scn, now, delay));
  }
  return next_time;
}

void StreamSet::maintain_links() {
  const ClusterConfiguration& configuration = context_.get_configuration();
  // A degraded primary needs the standby to return to protection.
  const bool needs_standby = configuration.protection_mode != ProtectionMode::kMaximumPerformance;
  for (const auto& shipper : shippers_)
    shipper->maintain_link(needs_standby && shipper->get_site() == configuration.synchronous_site);
  // The applier writes no page before it learns that the page is protected. It reports only to those whose
  // offer it has accepted, and the first one may have arrived before it had its role.
  if (context_.protection.get_protected_scn() > offered_protected_scn_ ||
      feed_->get_progress().applier_token != feed_->get_applier_token())
    offer_frames(context_.own_stream, {});
  const ShipperState state = get_shipper_state(context_.identity.site);
  for (const auto& [index, stream] : streams_) {
    if (state.clock <= stream->get_appender().get_durable_tail().scn)
      feed_->offer_leased_time(index, state.clock, state.leased_time);
  }
}

// While the synchronous standby gets frames early, its acknowledgement follows the primary's flush by a round
// trip. Only readers on the primary would notice that storage reports the flush within that time.
void StreamSet::update_report_delay(size_t transaction_count) {
  // With fewer transactions, no further append is likely to carry the report.
  constexpr size_t kMinTransactionCount = 16;
  constexpr Duration kMaxReportDelay = 2ms;
  const Shipper* standby = find_synchronous_shipper();
  const bool may_delay = transaction_count >= kMinTransactionCount && standby != nullptr &&
                         standby->is_shipping_early() && get_apply_progress().may_delay_offers;
  get_own_stream().set_report_delay(may_delay ? std::min(standby->get_delay() / 2, kMaxReportDelay) : 0s);
}

bool StreamSet::are_all_open() const {
  return std::ranges::all_of(streams_,
                             [](const auto& entry) { return entry.second->get_appender().is_open(); });
}

RedoCredit StreamSet::get_credit() const {
  const Shipper* shipper = find_synchronous_shipper();
  const LogStream& stream = get_own_stream();
  if (shipper == nullptr) return stream.get_credit(context_.settings.max_unflushed_size);
  RedoCredit credit =
      stream.get_credit(std::min(context_.settings.max_unflushed_size, shipper->get_backlog_limit()));
  // Values that queue for an executor's link would delay the commits of all other origins too.
  if (context_.loop.get_time() < executor_end_time_) {
    credit.values_size =
        std::min(credit.values_size, stream.get_credit(shipper->get_saturating_size()).values_size);
  }
  return credit;
}

void StreamSet::record_forwarded_commits() {
  constexpr Duration kExecutorLifetime = 1s;
  executor_end_time_ = context_.loop.get_time() + kExecutorLifetime;
}

const Shipper* StreamSet::find_synchronous_shipper() const {
  for (const auto& shipper : shippers_) {
    if (context_.protection.is_synchronous(shipper->get_site())) return shipper.get();
  }
  return nullptr;
}

ShipperState StreamSet::get_shipper_state(const std::string& site) const {
  const ProtectionTracker& protection = context_.protection;
  // In this order, because the process may pause between the readings.
  const WallTime leased_time = context_.peers.update_leased_time(context_.state.write_lease_deadline);
  const Scn clock = context_.clock.get_scn();
  const TimePoint now = context_.loop.get_time();
  // The others do not wait for the lease of an instance that leaves.
  const bool is_member = !context_.is_leaving && now < context_.state.membership_deadline;
  const bool holds_write_lease = now < context_.state.write_lease_deadline;
  const bool is_synchronous =
      protection.is_synchronous(site) || is_mutation_enabled(Mutation::kIgnoreAsynchronousApplyLimit);
  // A read on a standby reveals commits too, so they must be on both disks.
  const Scn synchronous_limit =
      is_mutation_enabled(Mutation::kApplyWithoutPrimaryFlush) ? clock : protection.get_primary_watermark();
  return {
      .identity = get_epoch_identity(context_.state),
      .protection_term = is_member ? protection.get_term() : 0,
      .clock = clock,
      // A deposed primary may reach an old disk of its successor, whose cut has dropped unprotected redo.
      .apply_limit = is_synchronous && holds_write_lease ? synchronous_limit : protection.get_protected_scn(),
      .holds_write_lease = holds_write_lease,
      // The stream of a former member may have a writer that adds records.
      .leased_time = context_.is_open && is_member ? leased_time : WallTime{},
      .primary_durable = protection.get_primary_vector()};
}

void StreamSet::process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) {
  context_.protection.process_acknowledgement(site, acknowledgement, context_.loop.get_time());
  if (context_.protection.is_synchronous(site)) on_progress_();
}

}  // namespace redoguard
