#include "cluster/shipping/cascade_route.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

constexpr Duration kRatePeriod = 1s;
// With a smaller ratio of the round trips, the detour would add much to the lag.
constexpr int kMinDistanceFactor = 4;
// The round trips cover a handshake and the detour.
constexpr Duration kDeliveryTimeout = 100ms;
constexpr int kDeliveryRoundTripCount = 6;
constexpr int kMaxCountedFailureCount = 6;

}  // namespace

void CascadeRoute::update_route(const Observation& observation) {
  update_period(observation);
  if (!observation.has_bytes_in_flight) record_delivery();
  if (!is_active()) {
    if (observation.source_site && is_distant_ && rate_ >= settings_.min_cascade_rate &&
        loop_.get_time() >= retry_time_ && observation.unsent_size <= settings_.cascade_buffer_size / 4)
      start_route(observation);
    return;
  }
  if (const char* reason = find_failure(observation)) {
    fail_route(reason);
    return on_stop_();
  }
  if (rate_ >= settings_.min_cascade_rate / 2) return;
  spdlog::info("shipping without the cascade because the rate is low: standby={}", site_);
  source_.reset();
  on_stop_();
}

void CascadeRoute::update_period(const Observation& observation) {
  min_delay_ = std::min(min_delay_, observation.delay);
  min_source_delay_ = std::min(min_source_delay_, observation.source_delay);
  const Duration elapsed_time = loop_.get_time() - period_start_time_;
  if (elapsed_time < kRatePeriod) return;
  is_distant_ = min_delay_ / kMinDistanceFactor >= min_source_delay_;
  min_delay_ = min_source_delay_ = Duration::max();
  const uint64_t durable_size = observation.durable_size;
  rate_ = (durable_size - std::min(durable_size, period_start_size_)) * (1s / 1ms) / (elapsed_time / 1ms);
  period_start_time_ = loop_.get_time();
  period_start_size_ = durable_size != 0 ? durable_size : UINT64_MAX;
}

void CascadeRoute::start_route(const Observation& observation) {
  spdlog::info("shipping through a cascade: standby={} source={}", site_, *observation.source_site);
  source_session_id_ = observation.source_session_id;
  start_time_ = delivery_time_ = loop_.get_time();
  source_.emplace(loop_, Address{*observation.source_site, {}, Service::kIngest});
  source_->handle_close([this] {
    fail_route("the source has closed the connection");
    on_stop_();
  });
}

const char* CascadeRoute::find_failure(const Observation& observation) const {
  if (!observation.source_site || observation.source_session_id != source_session_id_)
    return "the source or a link has changed";
  if (observation.unsent_size > settings_.cascade_buffer_size / 2) return "it is too slow";
  if (loop_.get_time() - delivery_time_ > kDeliveryTimeout + kDeliveryRoundTripCount * observation.delay)
    return "no redo arrives";
  return nullptr;
}

void CascadeRoute::fail_route(std::string_view reason) {
  if (!is_active()) return;
  spdlog::info("shipping without the cascade because {}: standby={}", reason, site_);
  source_.reset();
  const TimePoint now = loop_.get_time();
  if (now - start_time_ > settings_.cascade_retry_delay * (1 << failure_count_)) failure_count_ = 0;
  retry_time_ = now + settings_.cascade_retry_delay * (1 << failure_count_);
  failure_count_ = std::min(failure_count_ + 1, kMaxCountedFailureCount);
}

void CascadeRoute::send_chunk(RedoChunk chunk, uint64_t size) {
  source_->send_notification(CascadeChunk{site_, source_session_id_, size, std::move(chunk)});
}

}  // namespace redoguard
