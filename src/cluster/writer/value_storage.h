#pragma once

#include "common/protocol/value_messages.h"

namespace redoguard {

// A writer's reads of stored values. A program may run on its origin before storage has accepted its values,
// and storage would not find those. So such a read waits here.
class ValueStorage {
 public:
  using Callback = std::function<void(const Result<StreamBytes>&)>;

  // `request_input` must lead to a call of set_accepted_offset.
  ValueStorage(EventLoop& loop, const std::string& site, StreamIndex own_stream,
               std::function<void()> request_input)
      : loop_(loop),
        own_stream_(own_stream),
        client_(loop, {site, {}, Service::kPageStorage}),
        poll_timer_(loop.create_timer(std::move(request_input))) {}

  void read_values(ReadValues request, Callback callback);
  // Storage has accepted the own stream up to `offset`.
  void set_accepted_offset(RedoOffset offset);

 private:
  struct DeferredRead {
    ReadValues request;
    Callback callback;
    TimePoint deadline;
  };

  void send_or_defer(DeferredRead read);

  EventLoop& loop_;
  StreamIndex own_stream_;
  RpcClient client_;
  RedoOffset accepted_offset_;
  std::vector<DeferredRead> deferred_reads_;
  // Deferred reads are rare, so acceptances do not wake the writer for them.
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace redoguard
