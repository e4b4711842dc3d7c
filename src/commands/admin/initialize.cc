#include "commands/admin/initialize.h"

#include "commands/admin/cluster_session.h"

namespace redoguard {

Result<> initialize_cluster(const Config& config, Duration timeout, StreamIndex stream_count) {
  return get_outcome(run_operator_procedure(
      config, {.timeout = timeout, .stream_count = stream_count}, [&](OperatorClient& client, auto callback) {
        client.initialize_cluster(config.initial_primary, config.initial_synchronous_standby, callback);
      }));
}

}  // namespace redoguard
