#pragma once

// Read-only access to etcd through the storage services, for a command with the backup credentials. etcd
// cannot limit what the holder of a certificate writes.

#include "common/runtime/configuration_store.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// To Service::kProcess of a storage service.
struct ReadConfigurationStore {
  static constexpr uint16_t kType = 745;
  using Response = StoreResponse;
  std::vector<std::string> keys;
  Duration timeout{};
};

// Its stores refuse writes, and list no members.
[[nodiscard]] ConfigurationStoreFactory make_relayed_store_factory(std::vector<std::string> sites);

// `server` runs on `loop`. The store is created at the first request.
void serve_store_reads(EventLoop& loop, RpcServer& server, ConfigurationStoreFactory create_store);

}  // namespace redoguard
