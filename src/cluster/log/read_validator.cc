#include "cluster/log/read_validator.h"

#include <algorithm>

namespace redoguard {
namespace {

// It includes a TLS handshake. No read waits that long.
constexpr Duration kValidatorRequestTimeout = 5s;

}  // namespace

ReadValidator::ReadValidator(EventLoop& loop, std::string site)
    : loop_(loop), site_(std::move(site)), server_(loop, Service::kReadValidator) {
  server_.handle_request<GetChangeScns>(std::bind_front(&ReadValidator::answer_request, this));
}

void ReadValidator::set_membership(std::optional<Membership> membership) {
  {
    const std::lock_guard lock(mutex_);
    if (!membership && !membership_) return;
    membership_ = membership ? std::make_shared<const Membership>(std::move(*membership)) : nullptr;
  }
  // A peer that has left may never answer.
  loop_.post_task([this] {
    if (batch_.pending_count > 0) finish_batch(false);
  });
}

void ReadValidator::set_suspended(bool is_suspended) {
  const std::lock_guard lock(mutex_);
  is_suspended_ = is_suspended;
}

std::shared_ptr<const ReadValidator::Membership> ReadValidator::find_membership() const {
  const std::lock_guard lock(mutex_);
  return is_suspended_ ? nullptr : membership_;
}

bool ReadValidator::are_unchanged(std::span<const PageId> page_ids, Scn scn) const {
  return std::ranges::all_of(page_ids,
                             [&](PageId page_id) { return changed_pages_.get_change_scn(page_id) <= scn; });
}

void ReadValidator::validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                                   std::function<void(bool)> callback) {
  if (!are_unchanged(page_ids, commit_point.scn)) return callback(false);
  const TimePoint now = loop_.get_time();
  std::unique_lock lock(mutex_);
  const bool is_possible = !is_suspended_ && membership_ && membership_->epoch == commit_point.epoch &&
                           membership_->start_scn <= commit_point.scn &&
                           now - batch_start_time_.value_or(now) < Engine::kValidationTimeout;
  if (!is_possible || membership_->peers.empty()) {
    lock.unlock();
    return callback(is_possible);
  }
  queue_.push_back({commit_point.scn, {page_ids.begin(), page_ids.end()}, std::move(callback)});
  if (batch_start_time_) return;
  batch_start_time_ = now;
  lock.unlock();
  loop_.post_task([this] { start_batch(); });
}

void ReadValidator::answer_request(const GetChangeScns& request, const Responder<GetChangeScns>& responder) {
  const std::shared_ptr<const Membership> membership = find_membership();
  if (!membership || membership->epoch != request.epoch || membership->id != request.membership_id) {
    return server_.send_response(
        responder,
        make_error(ErrorCode::kUnavailable, "not open in membership_id={}", request.membership_id));
  }
  GetChangeScns::Response response;
  response.scns.reserve(request.page_ids.size());
  for (const PageId page_id : request.page_ids)
    response.scns.push_back(changed_pages_.get_change_scn(page_id));
  server_.send_response(responder, std::move(response));
}

void ReadValidator::start_batch() {
  {
    const std::lock_guard lock(mutex_);
    batch_start_time_ = queue_.empty() ? std::nullopt : std::optional(loop_.get_time());
    if (queue_.empty()) return;
    batch_.validations.swap(queue_);
    batch_.membership = membership_;
  }
  if (!batch_.membership || batch_.membership->peers.empty()) return finish_batch(false);
  std::vector<PageId>& page_ids = batch_.page_ids;
  page_ids.clear();
  for (const Validation& validation : batch_.validations)
    page_ids.insert(page_ids.end(), validation.page_ids.begin(), validation.page_ids.end());
  std::ranges::sort(page_ids);
  page_ids.erase(std::unique(page_ids.begin(), page_ids.end()), page_ids.end());
  const GetChangeScns request{batch_.membership->epoch, batch_.membership->id, page_ids};
  batch_.pending_count = batch_.membership->peers.size();
  for (const InstanceId peer : batch_.membership->peers) {
    clients_.try_emplace(peer, loop_, Address{site_, peer, Service::kReadValidator})
        .first->second.send_request(request, kValidatorRequestTimeout,
                                    [this, number = batch_.number](const auto& response) {
                                      if (number == batch_.number) process_response(response);
                                    });
  }
}

void ReadValidator::process_response(const Result<GetChangeScns::Response>& response) {
  if (!response || response->scns.size() != batch_.page_ids.size()) return finish_batch(false);
  for (size_t index = 0; index < batch_.page_ids.size(); ++index)
    changed_pages_.record_change(batch_.page_ids[index], response->scns[index]);
  if (--batch_.pending_count == 0) finish_batch(true);
}

void ReadValidator::finish_batch(bool is_answered) {
  const bool is_valid = is_answered && find_membership() == batch_.membership;
  for (const Validation& validation : batch_.validations) {
    validation.callback(is_valid && batch_.membership->start_scn <= validation.scn &&
                        are_unchanged(validation.page_ids, validation.scn));
  }
  batch_.validations.clear();
  batch_.pending_count = 0;
  ++batch_.number;
  start_batch();
}

}  // namespace redoguard
