#include "cluster/shipping/route.h"

#include "cluster/shipping/send_window.h"

namespace redoguard {
namespace {

// While the standby is down, each attempt through a relay costs a complete handshake.
constexpr Duration kRelayReconnectDelay = 500ms;

}  // namespace

Route::Route(EventLoop& loop, SpareConnections& spares, std::string site, Address address,
             const ShippingSettings& settings, Callbacks callbacks)
    : loop_(loop),
      spares_(spares),
      site_(std::move(site)),
      address_(std::move(address)),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      route_id_(loop.generate_random()) {}

void Route::open_connection(std::unique_ptr<RpcClient>& client) {
  client = spares_.take_client(address_);
  if (address_.service == Service::kRelay) client->send_notification(OpenRelay{site_});
}

void Route::open_control_connection() {
  is_established_ = false;
  silence_start_time_.reset();
  open_connection(control_);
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
  for (std::unique_ptr<RpcClient>& client : data_) {
    if (client) continue;
    open_connection(client);
    client->handle_close([this] {
      close_data_connections();
      callbacks_.on_data_close();
    });
    client->send_notification(RedoChunk{route_id_});
  }
}

void Route::close_data_connections() {
  for (std::unique_ptr<RpcClient>& client : data_) client.reset();
}

void Route::send_chunk(RedoChunk chunk) {
  open_data_connections();
  chunk.route_id = route_id_;
  data_[sent_size_ / SendWindow::kMaxChunkSize % data_.size()]->send_notification(chunk);
  sent_size_ += chunk.bytes.size();
}

}  // namespace redoguard
