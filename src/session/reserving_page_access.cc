#include "session/reserving_page_access.h"

#include "tree/node.h"

namespace redoguard {
namespace {

struct Reservation {
  WallTime priority{};
  WallTime expiry_time{};
};
static_assert(sizeof(Reservation) == sizeof(NodeHeader::reservation));

constexpr size_t kReservationOffset = offsetof(NodeHeader, reservation);

bool is_leaf(const Page* page) {
  return page != nullptr && load_field<PageType>(*page, 0) == PageType::kNode && Node(*page).get_level() == 0;
}

}  // namespace

void ReservingPageAccess::apply_request(const ReservationRequest& request) {
  priority_ = request.priority;
  submission_time_ = request.submission_time;
  for (const PageId page_id : request.leaves) {
    // The page may have been freed and reused since the conflict.
    const Page* page = pages_.read_page(page_id);
    if (!is_leaf(page)) continue;
    Reservation reservation;
    if (request.duration > 0s) {
      reservation = {priority_, submission_time_ + std::chrono::floor<WallTime::duration>(request.duration)};
    } else if (load_field<Reservation>(*page, kReservationOffset).priority != priority_) {
      continue;
    }
    if (open_page_for_write(page_id) != nullptr)
      write_field(pages_, page_id, kReservationOffset, reservation);
  }
}

void ReservingPageAccess::restart_recording(bool is_recording) {
  is_recording_ = is_recording;
  recorded_leaves_.clear();
}

const Page* ReservingPageAccess::read_page(PageId page_id) {
  const Page* page = pages_.read_page(page_id);
  if (is_recording_ && recorded_leaves_.size() < kMaxLeafCount && is_leaf(page))
    recorded_leaves_.push_back(page_id);
  return page;
}

const Page* ReservingPageAccess::open_page_for_write(PageId page_id) {
  const Page* page = pages_.open_page_for_write(page_id);
  if (!is_leaf(page)) return page;
  const auto reservation = load_field<Reservation>(*page, kReservationOffset);
  // An expiry time too far ahead comes from a clock that has been set back since.
  is_blocked_ |= reservation.priority < priority_ && reservation.expiry_time > submission_time_ &&
                 reservation.expiry_time < submission_time_ + 2 * kMaxDuration;
  return page;
}

}  // namespace redoguard
