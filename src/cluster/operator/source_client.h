#pragma once

#include "cluster/operator/operator_context.h"
#include "common/protocol/checkpoint_messages.h"

namespace redoguard {

// Sends the reads of a CheckpointReader.
struct SourceClient {
  OperatorContext& context;
  std::string site;
  DatabaseId database_id;
  SourceHandle handle;

  template <SourceRequest Request>
  [[nodiscard]] Future<Result<typename Request::Response>> send_read(Request request) const {
    return context.clients.send_request(site, {}, Service::kPageStorage,
                                        SourceRead<Request>{handle, std::move(request)},
                                        context.settings.request_timeout);
  }
};

}  // namespace redoguard
