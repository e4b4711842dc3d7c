#pragma once

#include "session/program.h"

namespace redoguard {

// The content of NodeHeader::reservation; all zero is none.
struct LeafReservation {
  WallTime priority{};
  int32_t successor_offset_us = 0;     // From `priority` to that of the successor; 0 if there is none.
  uint32_t expiry_offset_ms : 31 = 0;  // From `priority`.
  uint32_t is_claimed : 1 = 0;         // 0 from a hand-over until the successor has noticed it.
};

// The writer's pages with advisory reservations, which keep an interactive transaction from starving.
//
// A leaf holds at most one reservation, with a priority and an expiry time, and names the oldest transaction
// that waits for it; a release hands the leaf to that successor. A program that writes a leaf with an
// unexpired reservation of an earlier priority is blocked. An earlier priority passes, so no cycle of waits
// can form. Validation at commit does not rely on any of this.
class ReservingPageAccess final : public PageAccess {
 public:
  static constexpr size_t kMaxLeafCount = 256;
  static constexpr Duration kMaxDuration = 2s;

  explicit ReservingPageAccess(PageAccess& pages) : pages_(pages) {}

  // Sets the program's priority, and reserves all its leaves or none. Returns kCompleted, kReserved or
  // kQueued.
  [[nodiscard]] ProgramStatus start_program(const ReservationRequest& request);
  // After the statements: returns kReserved if one was blocked, and otherwise releases the leaves if
  // requested.
  [[nodiscard]] ProgramStatus finish_program(const ReservationRequest& request);

  // Records up to kMaxLeafCount of the leaves that are read from now on, if `is_recording`.
  void restart_recording(bool is_recording);
  [[nodiscard]] const std::vector<PageId>& get_recorded_leaves() const { return recorded_leaves_; }

  const Page* read_page(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* read_hint(PageId page_id) override { return pages_.read_hint(page_id); }
  const Page* format_page(PageId page_id) override { return pages_.format_page(page_id); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    pages_.write_bytes(page_id, offset, bytes);
  }
  void append_annotation(ByteSpan bytes) override { pages_.append_annotation(bytes); }
  void prefetch_pages(std::span<const PageId> page_ids) override { pages_.prefetch_pages(page_ids); }
  bool release_pages() override { return pages_.release_pages(); }
  [[nodiscard]] bool is_incomplete() const override { return pages_.is_incomplete(); }
  [[nodiscard]] ThreadIndex get_thread() const override { return pages_.get_thread(); }
  [[nodiscard]] ThreadIndex get_thread_count() const override { return pages_.get_thread_count(); }
  [[nodiscard]] uint64_t generate_random() override { return pages_.generate_random(); }

 private:
  // nullopt unless the page is a leaf with an unexpired reservation.
  [[nodiscard]] std::optional<LeafReservation> find_reservation(const Page* page) const;
  void write_reservation(PageId page_id, const LeafReservation& reservation);
  ProgramStatus reserve_leaves(const ReservationRequest& request);
  void release_leaf(PageId page_id);
  PageAccess& pages_;
  WallTime priority_{};
  WallTime submission_time_{};
  bool is_blocked_ = false;
  bool is_recording_ = false;
  std::vector<PageId> recorded_leaves_;
};

}  // namespace redoguard
