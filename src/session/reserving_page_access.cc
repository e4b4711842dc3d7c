#include "session/reserving_page_access.h"

#include "tree/node.h"

namespace redoguard {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

static_assert(sizeof(LeafReservation) == sizeof(NodeHeader::reservation));

// How long a leaf waits for a successor that may have gone.
constexpr Duration kHandOverDuration = 100ms;

bool is_leaf(const Page* page) {
  return page != nullptr && load_field<PageType>(*page, 0) == PageType::kNode && Node(*page).get_level() == 0;
}

LeafReservation make_reservation(WallTime priority, WallTime now, Duration duration, bool is_claimed) {
  return {.priority = priority,
          .expiry_offset_ms =
              static_cast<uint32_t>(std::chrono::ceil<milliseconds>(now + duration - priority).count()),
          .is_claimed = is_claimed};
}

std::optional<WallTime> get_successor(const LeafReservation& reservation) {
  if (reservation.successor_offset_us == 0) return std::nullopt;
  return reservation.priority + microseconds(reservation.successor_offset_us);
}

void set_successor(LeafReservation& reservation, WallTime successor) {
  const int64_t offset = (successor - reservation.priority).count();
  reservation.successor_offset_us = std::in_range<int32_t>(offset) ? static_cast<int32_t>(offset) : 0;
}

}  // namespace

std::optional<LeafReservation> ReservingPageAccess::find_reservation(const Page* page) const {
  if (!is_leaf(page)) return std::nullopt;
  const auto reservation = load_field<LeafReservation>(*page, offsetof(NodeHeader, reservation));
  const WallTime expiry_time = reservation.priority + milliseconds(reservation.expiry_offset_ms);
  // An expiry time too far ahead comes from a clock that has been set back since.
  if (expiry_time <= submission_time_ || expiry_time > submission_time_ + 2 * kMaxDuration)
    return std::nullopt;
  return reservation;
}

void ReservingPageAccess::write_reservation(PageId page_id, const LeafReservation& reservation) {
  // The page may have been freed and reused since the conflict.
  if (!is_leaf(pages_.read_page(page_id)) || pages_.open_page_for_write(page_id) == nullptr) return;
  write_field(pages_, page_id, offsetof(NodeHeader, reservation), reservation);
}

ProgramStatus ReservingPageAccess::start_program(const ReservationRequest& request) {
  priority_ = request.priority;
  submission_time_ = request.submission_time;
  return request.duration > 0s ? reserve_leaves(request) : ProgramStatus::kCompleted;
}

ProgramStatus ReservingPageAccess::finish_program(const ReservationRequest& request) {
  if (is_blocked_) return ProgramStatus::kReserved;
  if (request.duration == 0s) {
    for (const PageId page_id : request.leaves) release_leaf(page_id);
  }
  return ProgramStatus::kCompleted;
}

ProgramStatus ReservingPageAccess::reserve_leaves(const ReservationRequest& request) {
  ProgramStatus status = ProgramStatus::kCompleted;
  for (const PageId page_id : request.leaves) {
    std::optional<LeafReservation> held = find_reservation(pages_.read_page(page_id));
    if (!held || held->priority == priority_ || (!held->is_claimed && priority_ < held->priority)) continue;
    const std::optional<WallTime> successor = get_successor(*held);
    if (successor && *successor < priority_) return ProgramStatus::kReserved;
    status = ProgramStatus::kQueued;
    if (successor == priority_) continue;
    set_successor(*held, priority_);
    write_reservation(page_id, *held);
  }
  if (status != ProgramStatus::kCompleted) return status;
  for (const PageId page_id : request.leaves) {
    LeafReservation reservation = make_reservation(priority_, submission_time_, request.duration, true);
    if (const std::optional<LeafReservation> held = find_reservation(pages_.read_page(page_id))) {
      set_successor(reservation,
                    held->priority == priority_ ? get_successor(*held).value_or(priority_) : held->priority);
    }
    write_reservation(page_id, reservation);
  }
  return status;
}

void ReservingPageAccess::release_leaf(PageId page_id) {
  const std::optional<LeafReservation> held = find_reservation(pages_.read_page(page_id));
  if (!held || held->priority != priority_) return;
  const std::optional<WallTime> successor = get_successor(*held);
  write_reservation(page_id, successor
                                 ? make_reservation(*successor, submission_time_, kHandOverDuration, false)
                                 : LeafReservation{});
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
  const std::optional<LeafReservation> held = find_reservation(page);
  is_blocked_ |= held && held->priority < priority_;
  return page;
}

}  // namespace redoguard
