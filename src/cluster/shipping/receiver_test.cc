// The stall time that a receiver reports while its applier works on one large record.

#include "cluster/shipping/receiver.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

constexpr Assignment kReceiver{{1}, {7}};
constexpr Scn kPublishedScn{10};
constexpr Scn kRecordScn{20};

// Takes the roles of the ingest and of an applier that never publishes kRecordScn.
class ReceiverTest : public testing::Test {
 protected:
  ReceiverTest() {
    ingest_.handle_request<OpenIngest>([this](const OpenIngest&, auto responder) {
      receiver_peer_ = responder.peer;
      ingest_.send_response(responder, IngestTails{{{.scn = kRecordScn}}});
      ingest_.send_notification(receiver_peer_,
                                ShipperReport{{.apply_limit = kRecordScn}, kReceiver.token, {0}});
    });
    ingest_.handle_request<RenewIngest>([this](const RenewIngest& request, auto responder) {
      stall_time_ = request.acknowledgement.apply_stall_time;
      ingest_.send_response(responder, IngestStatus{});
    });
    applier_.handle_notification<OfferFrames>([this](const OfferFrames&, PeerId peer) {
      applier_.send_notification(peer, ApplyProgress{kReceiver.token, kPublishedScn});
    });
    applier_.handle_request<GetApplierStatus>([this](GetApplierStatus, auto responder) {
      if (is_applying_) ++status_.partial_progress_count;
      applier_.send_response(responder, status_);
    });
    receiver_.update_state(
        {SiteView{.applier = kReceiver,
                  .stream_writers = {kReceiver},
                  .record = {.role = SiteRole::kStandby, .configuration = {.stream_count = 1}}},
         TimePoint::max()});
  }

  Environment environment_{1};
  Scheduler& scheduler_ = environment_.get_scheduler();
  SimulatedProcess& process_ = environment_.create_process({"b", kReceiver.instance});
  RpcServer ingest_{environment_.create_process({"b"}).create_loop("storage"), Service::kIngest};
  RpcServer applier_{process_.create_loop("apply"), Service::kApplier};
  Receiver receiver_{process_, {.site = "b", .instance = kReceiver.instance}, {}};
  PeerId receiver_peer_ = 0;
  ApplierStatus status_;
  bool is_applying_ = false;
  Duration stall_time_{};
};

TEST_F(ReceiverTest, ProgressInsideARecordIsNoStall) {
  is_applying_ = true;
  scheduler_.run_for(3s);
  EXPECT_LT(stall_time_, 200ms);
  is_applying_ = false;
  scheduler_.run_for(1200ms);
  EXPECT_GE(stall_time_, 1s);
}

TEST_F(ReceiverTest, LargeFrameHidesNoStallOfAnApplierThatReadsNothing) {
  scheduler_.run_for(100ms);
  ingest_.send_notification(receiver_peer_, FramesStored{.end = {{500 * kMebibyte}, kRecordScn}});
  scheduler_.run_for(1100ms);
  EXPECT_GE(stall_time_, 1s);
}

TEST_F(ReceiverTest, StallBeginsAfterTheTimeToReadALargeFrame) {
  status_.is_reading_redo = true;
  scheduler_.run_for(100ms);
  ingest_.send_notification(receiver_peer_, FramesStored{.end = {{500 * kMebibyte}, kRecordScn}});
  scheduler_.run_for(1900ms);
  EXPECT_EQ(stall_time_, 0s);
  scheduler_.run_for(1300ms);
  EXPECT_GE(stall_time_, 1s);
}

}  // namespace
}  // namespace redoguard
