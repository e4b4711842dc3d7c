#pragma once

#include <map>

#include "cluster/log/log_stream.h"
#include "cluster/shipping/applier_feed.h"
#include "cluster/shipping/shipper.h"

namespace redoguard {

// The streams that one primary instance writes, and the delivery of their frames to the standbys and
// to the site's applier.
class StreamSet final : private ShipperHost {
 public:
  // `on_progress` runs when a stream opens, when frames become accepted, durable or protected, and when the
  // applier reports.
  StreamSet(LogContext& context, SiteConnectionsMap& connections, const ShippingSettings& shipping_settings,
            std::function<void()> on_progress);

  // Adopts the stream writers and the applier of the current view.
  void change_membership();
  void set_leased_time(WallTime leased_time);
  // The own stream follows `sealable_scn`, and adopted ones the clock. Returns when the next heartbeat is
  // due.
  TimePoint append_heartbeats(Scn sealable_scn, TimePoint now);
  // Call it every tick.
  void maintain_links();
  // Call it every tick, with the number of unanswered transactions.
  void update_report_delay(size_t transaction_count);

  [[nodiscard]] bool are_all_open() const;
  // Of the own stream.
  [[nodiscard]] RedoCredit get_credit() const;
  // Call it when the own stream gets records of other origins.
  void record_forwarded_commits();
  [[nodiscard]] LogStream& get_own_stream() const { return *streams_.at(context_.own_stream); }
  [[nodiscard]] const ApplyProgress& get_apply_progress() const { return feed_->get_progress(); }
  // See WriterControl::abandoned_part_scns.
  [[nodiscard]] const ScnVector& get_abandoned_part_scns() const { return abandoned_part_scns_; }
  [[nodiscard]] std::span<const std::unique_ptr<Shipper>> get_shippers() const { return shippers_; }
  [[nodiscard]] const Shipper* find_synchronous_shipper() const override;

 private:
  void add_stream(StreamIndex stream, FencingToken token);
  void process_durable_vector(const DurableVector& durable);
  void process_durable_frames(StreamIndex stream, const FrameBatch& batch);
  void process_open_parts(const OpenParts& parts);
  void offer_frames(StreamIndex stream, const SharedBytes& frames);

  [[nodiscard]] ShipperState get_shipper_state(const std::string& site) const override;
  void process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) override;

  LogContext& context_;
  const ShippingSettings& shipping_settings_;
  std::function<void()> on_progress_;
  std::map<StreamIndex, std::unique_ptr<LogStream>> streams_;
  std::vector<std::unique_ptr<Shipper>> shippers_;
  std::optional<ApplierFeed> feed_;
  Scn offered_protected_scn_;
  ScnVector abandoned_part_scns_;
  TimePoint executor_end_time_;
};

}  // namespace redoguard
