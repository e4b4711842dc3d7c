#pragma once

#include "cluster/log/messages.h"

namespace redoguard {

// Collects programs or results for the peers, and sends each peer one ForwardedBatch.
template <typename Batch>
class ForwardingQueue {
 public:
  using Header = typename decltype(Batch::headers)::value_type;

  explicit ForwardingQueue(MemberLinks& links) : links_(links) {}

  // The part is dropped unless `addressee` is still a member when it is sent.
  void add_part(const Assignment& addressee, const Header& header, const SharedBytes& part) {
    if (part.size() >= MemberLinks::kMinBulkSize) return send_batch({{}, addressee, {header}, part});
    PendingBatch& pending = pending_[get_own_stream(addressee.instance)];
    if (pending.addressee != addressee || pending.parts.size() + part.size() >= MemberLinks::kMinBulkSize)
      send_pending_batch(pending);
    pending.addressee = addressee;
    pending.headers.push_back(header);
    pending.parts += part.get_span();
  }

  void send_batches() {
    for (PendingBatch& pending : pending_) send_pending_batch(pending);
  }

 private:
  struct PendingBatch {
    Assignment addressee;
    std::vector<Header> headers;
    Bytes parts;
  };

  void send_pending_batch(PendingBatch& pending) {
    if (pending.headers.empty()) return;
    send_batch({{}, pending.addressee, pending.headers, SharedBytes(pending.parts)});
    pending.headers.clear();
    pending.parts.clear();
  }

  void send_batch(Batch batch) {
    batch.sender = links_.get_member(links_.get_instance());
    RpcClient* client = links_.find_client(batch.addressee.instance, batch.parts.size());
    if (client != nullptr && links_.is_member(batch.addressee)) client->send_notification(batch);
  }

  MemberLinks& links_;
  std::array<PendingBatch, kMaxStreamCount> pending_;
};

}  // namespace redoguard
