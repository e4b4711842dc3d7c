// The RPC connections of redoguard_faulty. They stop the process at a request to storage that a file in
// $REDOGUARD_PAUSE_POINTS names; README.md describes the files.

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "cluster/shipping/messages.h"
#include "common/protocol/checkpoint_messages.h"
#include "common/protocol/page_line_messages.h"
#include "common/protocol/snapshot_hold_messages.h"
#include "common/runtime/client_connection.h"
#include "testing/fault_injection/loop_stall.h"

namespace redoguard {
namespace {

// Empty for a request that has no pause point.
std::string_view get_request_name(uint16_t type) {
  switch (type) {
    case UpdateSiteRecord::kType:
      return "UpdateSiteRecord";
    case OpenStream::kType:
      return "OpenStream";
    case AppendFrames::kType:
      return "AppendFrames";
    case OpenIngest::kType:
      return "OpenIngest";
    case RenewIngest::kType:
      return "RenewIngest";
    case ReadFrames::kType:
      return "ReadFrames";
    case TruncateStreams::kType:
      return "TruncateStreams";
    case ResetStreams::kType:
      return "ResetStreams";
    case ReadPages::kType:
    case SourceRead<ReadPages>::kType:
      return "ReadPages";
    case WritePages::kType:
    case WritePageLines::kType:
      return "WritePages";
    case ReadCheckpoint::kType:
      return "ReadCheckpoint";
    case WriteCheckpoint::kType:
      return "WriteCheckpoint";
    case ReadSegment::kType:
    case SourceRead<ReadSegment>::kType:
      return "ReadSegment";
    case WriteSegment::kType:
      return "WriteSegment";
    case StoreHold::kType:
      return "StoreHold";
    case ReleaseHold::kType:
      return "ReleaseHold";
    case HoldSnapshot::kType:
      return "HoldSnapshot";
    default:
      return {};
  }
}

// BeginCopy counts as each of the requests that it combines.
std::vector<std::string_view> list_request_names(const Message& message) {
  std::vector<std::string_view> names;
  if (message.type == BeginCopy::kType) {
    const BeginCopy request = decode_value<BeginCopy>(message.header).value();
    names.push_back(get_request_name(UpdateSiteRecord::kType));
    if (request.reset) names.push_back(get_request_name(ResetStreams::kType));
    if (request.write) names.push_back(get_request_name(WritePages::kType));
  } else if (const std::string_view name = get_request_name(message.type); !name.empty()) {
    names.push_back(name);
  }
  return names;
}

// Decrements the count in `file`, which all processes share. The caller that reaches 0 appends its process
// identifier and gets true.
bool decrement_count(const std::string& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  flock(descriptor, LOCK_EX);
  int count = 0;
  std::ifstream(file) >> count;
  if (count > 0)
    std::ofstream(file) << (count == 1 ? fmt::format("0 {}\n", getpid()) : std::to_string(count - 1));
  close(descriptor);
  return count == 1;
}

class PausingConnection final : public Connection {
 public:
  PausingConnection(std::unique_ptr<Connection> connection, std::string file_prefix)
      : connection_(std::move(connection)), file_prefix_(std::move(file_prefix)) {}

  void set_handlers(Handlers handlers) override {
    handlers.on_message = [this, on_message = std::move(handlers.on_message)](const Message& message) {
      const auto request = pending_requests_.extract(message.request_id);
      if (request) {
        for (const std::string_view name : request.mapped()) {
          // Storage refuses the page reads of a copy whose source is being seeded.
          if (message.type == kResponseMessageType || name == "ReadPages") pause_if_requested("after", name);
        }
      }
      on_message(message);
    };
    connection_->set_handlers(std::move(handlers));
  }

  void send_message(Message message) override {
    for (const std::string_view name : list_request_names(message)) {
      pause_if_requested("before", name);
      pending_requests_[message.request_id].push_back(name);
    }
    connection_->send_message(std::move(message));
  }

  [[nodiscard]] size_t get_queued_size() const override { return connection_->get_queued_size(); }
  [[nodiscard]] uint64_t get_read_count() const override { return connection_->get_read_count(); }

 private:
  void pause_if_requested(std::string_view phase, std::string_view request_name) const {
    if (decrement_count(fmt::format("{}-{}-{}", file_prefix_, phase, request_name)))
      std::ignore = raise(SIGSTOP);
  }

  const std::unique_ptr<Connection> connection_;
  const std::string file_prefix_;
  // Names by request identifier.
  absl::flat_hash_map<uint64_t, std::vector<std::string_view>> pending_requests_;
};

}  // namespace

std::unique_ptr<Connection> open_client_connection(EventLoop& loop, const Address& address) {
  static const char* const directory = std::getenv("REDOGUARD_PAUSE_POINTS");
  std::unique_ptr<Connection> connection = loop.open_connection(address);
  if (directory != nullptr) enable_loop_stall(loop, directory);
  if (directory == nullptr || (address.instance != InstanceId{} && address.service != Service::kApplier))
    return connection;
  return std::make_unique<PausingConnection>(std::move(connection),
                                             fmt::format("{}/{}", directory, address.site));
}

}  // namespace redoguard
