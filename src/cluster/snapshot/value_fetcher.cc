#include "cluster/snapshot/value_fetcher.h"

namespace redoguard {
namespace {

// A larger value gets a message of its own.
constexpr uint64_t kMaxMessageSize = kMebibyte;
// Large values and the others each have this limit, so a queue of large ones delays no small one.
constexpr uint64_t kMaxInFlightSize = 32 * kMebibyte;

}  // namespace

bool ValueFetcher::Part::is_large() const { return size > kMaxMessageSize; }

ValueFetcher::ValueFetcher(EventLoop& loop, std::string site, const SnapshotSettings& settings,
                           ValueCache& cache)
    : loop_(loop),
      site_(std::move(site)),
      settings_(settings),
      cache_(cache),
      send_timer_(loop.create_timer([this] { send_parts(); })) {
  create_clients();
}

void ValueFetcher::create_clients() {
  client_.emplace(loop_, Address{site_, {}, Service::kPageStorage});
  status_client_.emplace(loop_, Address{site_});
}

void ValueFetcher::fetch_values(std::vector<ValueReference> references, Scn snapshot_scn, Callback callback) {
  const size_t reference_count = references.size();
  const auto request = std::make_shared<Request>(
      Request{std::move(references), std::vector<SharedBytes>(reference_count), reference_count, snapshot_scn,
              loop_.get_time() + settings_.fetch_timeout, std::move(callback)});
  Parts parts;
  for (size_t index = 0; index < reference_count; ++index) {
    const uint32_t size = request->references[index].size;
    if (parts.empty() || parts.back().size + size > kMaxMessageSize) parts.push_back({request, index});
    ++parts.back().reference_count;
    parts.back().size += size;
  }
  enqueue_parts(parts, 0s);
}

void ValueFetcher::enqueue_parts(const Parts& parts, Duration delay) {
  unsent_parts_.insert(unsent_parts_.end(), parts.begin(), parts.end());
  if (!send_timer_->is_scheduled()) send_timer_->start_after(delay);
}

void ValueFetcher::send_parts() {
  const TimePoint now = loop_.get_time();
  uint64_t large_size = 0;
  uint64_t small_size = 0;
  for (const auto& [message_id, parts] : sent_parts_) {
    if (parts.front().is_large()) {
      large_size += parts.front().size;
    } else {
      for (const Part& part : parts) small_size += part.size;
    }
  }
  Parts batch;
  uint64_t batch_size = 0;
  for (const Part& part : std::exchange(unsent_parts_, {})) {
    if (part.request->deadline <= now)
      fail_request(*part.request, {ErrorCode::kUnavailable, "storage did not deliver a value in time"});
    if (!part.request->callback || (part.is_large() && join_message(part))) continue;
    uint64_t& in_flight_size = part.is_large() ? large_size : small_size;
    if (in_flight_size >= kMaxInFlightSize) {
      unsent_parts_.push_back(part);
      continue;
    }
    in_flight_size += part.size;
    if (part.is_isolated || part.is_large()) {
      send_message({part});
      continue;
    }
    if (!batch.empty() && batch_size + part.size > kMaxMessageSize) {
      send_message(std::exchange(batch, {}));
      batch_size = 0;
    }
    batch.push_back(part);
    batch_size += part.size;
  }
  if (!batch.empty()) send_message(std::move(batch));
}

bool ValueFetcher::join_message(const Part& part) {
  for (auto& [message_id, parts] : sent_parts_) {
    if (parts.front().get_references().front() != part.get_references().front()) continue;
    parts.push_back(part);
    return true;
  }
  return false;
}

void ValueFetcher::send_message(Parts parts) {
  ReadValues message;
  uint64_t size = 0;
  for (const Part& part : parts) {
    const auto references = part.get_references();
    message.references.insert(message.references.end(), references.begin(), references.end());
    size += part.size;
  }
  sent_parts_.emplace(++last_message_id_, std::move(parts));
  client_->send_request(message, settings_.fetch_timeout,
                        [this, message_id = last_message_id_, size,
                         references = message.references](const Result<StreamBytes>& response) mutable {
                          if (!response) return handle_failure(message_id, response.error());
                          if (response->bytes.size() != size)
                            return handle_failure(message_id, {ErrorCode::kUnavailable});
                          handle_values(message_id, std::move(references), response->bytes);
                        });
}

ValueFetcher::Parts ValueFetcher::take_sent_parts(uint64_t message_id) {
  return std::move(sent_parts_.extract(message_id).mapped());
}

void ValueFetcher::handle_values(uint64_t message_id, std::vector<ValueReference> references,
                                 const SharedBytes& values) {
  cache_.insert_values(std::move(references), values);
  if (!unsent_parts_.empty()) enqueue_parts({}, 0s);
  size_t offset = 0;
  for (const Part& part : take_sent_parts(message_id)) {
    Request& request = *part.request;
    if (part.is_large()) offset = 0;
    for (size_t index = part.first_index; index < part.first_index + part.reference_count; ++index) {
      request.values[index] = values.get_slice(offset, request.references[index].size);
      offset += request.references[index].size;
    }
    request.deadline = loop_.get_time() + settings_.fetch_timeout;
    request.missing_count -= part.reference_count;
    if (request.missing_count == 0 && request.callback)
      std::exchange(request.callback, {})(std::move(request.values));
  }
}

void ValueFetcher::handle_failure(uint64_t message_id, const Error& error) {
  // A message fails as a whole, and one session's value must not fail the statements of the others.
  const Parts& sent_parts = sent_parts_.at(message_id);
  if (client_->has_connection() && sent_parts.size() > 1 && !sent_parts.front().is_large()) {
    Parts parts = take_sent_parts(message_id);
    for (Part& part : parts) part.is_isolated = true;
    return enqueue_parts(parts, 0s);
  }
  if (error.code != ErrorCode::kNotFound && error.code != ErrorCode::kCorruption)
    return enqueue_parts(take_sent_parts(message_id), settings_.retry_interval);
  status_client_->send_request(GetStorageStatus{}, settings_.fetch_timeout,
                               [this, message_id, error](const Result<StorageStatus>& status) {
                                 for (const Part& part : take_sent_parts(message_id))
                                   classify_failure(part, error, status);
                                 if (!unsent_parts_.empty()) enqueue_parts({}, 0s);
                               });
}

// `status` was read after the failure, and storage raises its deletion SCN before it deletes.
void ValueFetcher::classify_failure(const Part& part, const Error& error,
                                    const Result<StorageStatus>& status) {
  // A role change that the reader has not seen yet may have cut the value off. The reader's reset then fails
  // the request.
  const bool has_same_history =
      status && status->view.record.configuration.epoch == epoch_ &&
      (status->view.record.role == SiteRole::kPrimary || status->view.record.role == SiteRole::kStandby) &&
      status->view.verification.protection_term != 0;
  if (!has_same_history) return enqueue_parts({part}, settings_.retry_interval);
  Request& request = *part.request;
  if (error.code == ErrorCode::kNotFound && request.snapshot_scn < status->deletion_scn) {
    return fail_request(request, {ErrorCode::kSnapshotTooOld,
                                  fmt::format("a value was deleted: snapshot_scn={} deletion_scn={}",
                                              request.snapshot_scn, status->deletion_scn)});
  }
  fail_request(request, {ErrorCode::kCorruption, error.message});
}

void ValueFetcher::fail_request(Request& request, const Error& error) {
  if (request.callback) std::exchange(request.callback, {})(tl::unexpected(error));
}

void ValueFetcher::fail_all_requests(const Error& error) {
  create_clients();
  for (const auto& [message_id, parts] : std::exchange(sent_parts_, {})) enqueue_parts(parts, 0s);
  for (const Part& part : std::exchange(unsent_parts_, {})) fail_request(*part.request, error);
}

}  // namespace redoguard
