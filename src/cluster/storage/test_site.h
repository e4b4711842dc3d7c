#pragma once

// A storage service in a simulated environment, with blocking requests. For tests and the fuzzer only.

#include "cluster/storage/storage_service.h"
#include "common/base/check.h"
#include "common/protocol/storage_messages.h"
#include "testing/simulated_environment/environment.h"
#include "testing/simulated_environment/simulated_disk.h"

namespace redoguard::storage {

inline constexpr DatabaseId kTestDatabaseId{77};

// Appends to `frames` a frame with `records_size` pseudo-random bytes, and advances `position`.
inline void append_test_frame(Bytes& frames, StreamIndex stream, StreamPosition& position,
                              size_t records_size, Epoch epoch = {1}, uint64_t seed = 0) {
  std::minstd_rand random(position.offset.value + seed + 1);
  Bytes frame(sizeof(FrameHeader) + records_size, '\0');
  for (size_t index = sizeof(FrameHeader); index < frame.size(); index += 61) frame[index] = random();
  position = seal_frame(frame,
                        {.database_id = kTestDatabaseId,
                         .epoch = epoch,
                         .last_scn = {position.scn.value + 1},
                         .stream = stream},
                        position);
  frames += frame;
}

inline Bytes make_test_page(PageId page_id, uint8_t version) {
  Page page{};
  page.header.scn = {version};
  std::memset(page.body, version, kPageBodySize);
  seal_page(page, kTestDatabaseId, page_id);
  return Bytes(get_object_bytes(page));
}

// What the coordinator stores when the other sites have checkpoints at `offset` of stream 0 and at `scn`.
inline StoreHold make_standby_hold(RedoOffset offset, Scn scn = {}) {
  return {{kStandbyHoldOwner, HoldPriority::kStandby, {offset, {}}, scn}};
}

class TestSite : private Disk {
 public:
  template <typename Request>
  using PendingResponse = std::shared_ptr<std::optional<Result<typename Request::Response>>>;

  explicit TestSite(uint64_t seed = 1) : TestSite(std::make_shared<Environment>(seed), "a") {}
  // Another site in the environment of `first`.
  TestSite(const TestSite& first, const std::string& name) : TestSite(first.environment, name) {}

  // Returns false if the process ends during recovery.
  bool start_storage() {
    process = &environment->create_process({settings.site, {}});
    service_.emplace(*process, static_cast<Disk&>(*this), settings);
    while (process->is_alive() && !send_request(GetStorageStatus{})) scheduler.run_for(1ms);
    return process->is_alive();
  }
  void crash_storage(bool loses_power = true) {
    process->crash_process();
    service_.reset();
    if (loses_power) disk.lose_unsynced_writes();
    scheduler.run_for(5ms);
  }
  bool restart_storage() {
    crash_storage();
    return start_storage();
  }

  // Each `connection` number is a connection of its own.
  template <typename Request>
  PendingResponse<Request> start_request(Request request, int connection = 0,
                                         Service service = Service::kStorage) {
    auto response = std::make_shared<typename PendingResponse<Request>::element_type>();
    client_loop_.post_task([=, this] {
      get_client(connection, service).send_request(request, 60s, [response](auto result) {
        response->emplace(std::move(result));
      });
    });
    return response;
  }
  template <typename Response>
  Response wait_for_response(const std::shared_ptr<std::optional<Response>>& response) {
    REDOGUARD_CHECK(scheduler.run_until([&] { return response->has_value(); }, 61s));
    return **response;
  }
  template <typename Request>
  Result<typename Request::Response> send_request(Request request, int connection = 0,
                                                  Service service = Service::kStorage) {
    return wait_for_response(start_request(std::move(request), connection, service));
  }
  RpcClient& get_client(int connection, Service service = Service::kStorage) {
    return clients_.try_emplace({connection, service}, client_loop_, Address{settings.site, {}, service})
        .first->second;
  }
  void close_connection(int connection) {
    client_loop_.post_task([=, this] { clients_.erase({connection, Service::kStorage}); });
    scheduler.run_for(2ms);
  }
  EventLoop& create_instance_loop(InstanceId instance) {
    return environment->create_process({settings.site, instance}).create_loop("instance");
  }
  [[nodiscard]] EventLoop& get_client_loop() { return client_loop_; }

  StorageStatus get_status() { return send_request(GetStorageStatus{}).value(); }
  // Uses the connection with the instance's number.
  Result<MembershipResponse> join_site(uint32_t instance) {
    return send_request(JoinSite{{instance}}, static_cast<int>(instance));
  }
  Result<StorageStatus> set_role(SiteRole role, Epoch epoch = {1}) {
    return send_request(GetStorageStatus{}).and_then([&](StorageStatus status) {
      SiteRecord& record = status.view.record;
      record.role = role;
      record.configuration = {record.configuration.version + 1, kTestDatabaseId, stream_count, epoch};
      if (is_synchronous) record.configuration.synchronous_site = settings.site;
      return send_request(UpdateSiteRecord{record});
    });
  }
  // All frames from `start` to the tail.
  Result<Bytes> read_stream(StreamIndex stream, RedoOffset start = {}) {
    Bytes frames;
    while (true) {
      const auto range = send_request(ReadFrames{stream, {start.value + frames.size()}, 20000});
      if (!range) return tl::unexpected(range.error());
      if (range->frames.empty()) return frames;
      frames += range->frames.get_span();
    }
  }

  std::shared_ptr<Environment> environment;
  Scheduler& scheduler;
  SimulatedDisk disk;
  StorageSettings settings = StorageSettings::make_small();
  StreamIndex stream_count = 2;
  bool is_synchronous = true;
  SimulatedProcess* process = nullptr;
  std::function<void(const DiskRequest&)> on_disk_request;
  std::set<std::string> stalled_files;  // Requests for these never run.
  std::weak_ptr<SharedBytes> last_read_buffer;

 private:
  TestSite(std::shared_ptr<Environment> shared_environment, const std::string& name)
      : environment(std::move(shared_environment)),
        scheduler(environment->get_scheduler()),
        disk(scheduler),
        client_loop_(environment->create_process({name, {1}}).create_loop("client")) {
    settings.site = name;
    VersionState& versions = get_process_versions();
    REDOGUARD_CHECK(versions.adopt_version(versions.get_range().newest).has_value());
  }

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override {
    if (on_disk_request) on_disk_request(request);
    if (stalled_files.contains(request.file_name)) return;
    disk.submit_request(loop, std::move(request), [this, callback](Result<DiskResponse> response) {
      if (response && !response->data.empty()) {
        const auto owner = std::make_shared<SharedBytes>(response->data);
        last_read_buffer = owner;
        response->data = SharedBytes(owner, owner->get_span());
      }
      callback(std::move(response));
    });
  }

  EventLoop& client_loop_;
  std::optional<StorageService> service_;
  std::map<std::pair<int, Service>, RpcClient> clients_;
};

}  // namespace redoguard::storage
