#include "cluster/shipping/route.h"

namespace redoguard {
namespace {

// While the standby is down, each attempt through a relay costs a complete handshake.
constexpr Duration kRelayReconnectDelay = 500ms;

}  // namespace

Route::Route(EventLoop& loop, SiteConnections& connections, Address address, const ShippingSettings& settings,
             Callbacks callbacks)
    : loop_(loop),
      connections_(connections),
      address_(std::move(address)),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      route_id_(loop.generate_random()) {}

void Route::open_control_connection() {
  is_established_ = false;
  silence_start_time_.reset();
  control_ = connections_.control_spares.take_client(address_);
  control_->handle_notification<RouteProbeReply>([this](RouteProbeReply reply) {
    is_established_ = true;
    silence_start_time_.reset();
    callbacks_.on_probe_reply(reply.send_time);
  });
  control_->handle_notification<Acknowledgement>(callbacks_.on_acknowledgement);
  control_->handle_close([this] {
    if (!std::exchange(is_established_, false) && address_.service == Service::kRelay)
      next_connect_time_ = loop_.get_time() + kRelayReconnectDelay;
    control_.reset();
  });
}

void Route::send_probe(bool requests_acknowledgements) {
  const TimePoint now = loop_.get_time();
  if (now < next_connect_time_) return;
  if (!control_ || now - silence_start_time_.value_or(now) > settings_.link_timeout)
    open_control_connection();
  silence_start_time_ = silence_start_time_.value_or(now);
  control_->send_notification(RouteProbe{route_id_, now, requests_acknowledgements});
}

void Route::send_report(const ShipperReport& report) {
  if (control_) control_->send_notification(report);
}

void Route::open_data_connections() {
  if (data_) return;
  data_.emplace(loop_, connections_.sender, address_, route_id_, [this] {
    close_data_connections();
    callbacks_.on_data_close();
  });
}

void Route::send_chunk(RedoChunk chunk) {
  open_data_connections();
  data_->send_chunk(std::move(chunk));
}

}  // namespace redoguard
