#pragma once

// The only access that protocol code has to time, randomness, threads and the network. io/ implements it with
// real threads and sockets, simulated_environment/ with one deterministic event queue.

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/cluster_version.h"
#include "common/base/identifiers.h"
#include "common/base/time.h"

namespace redoguard {

// The numeric values are part of the wire format.
enum class Service : uint8_t {
  kStorage = 1,
  kAgent = 2,
  kWriter = 3,
  kReceiver = 4,
  kApplier = 5,
  kPageStorage = 6,
  kProcess = 7,
  kLog = 8,
  kIngest = 9,
  kRelay = 10,
  kReadValidator = 13
};

struct Address {
  std::string site;
  InstanceId instance;  // 0 is the storage process.
  Service service = Service::kStorage;

  friend auto operator<=>(const Address&, const Address&) = default;
};

inline constexpr uint64_t kMaxPayloadSize = 4 * kGibibyte - 1;

struct Message {
  uint16_t type = 0;
  uint64_t request_id = 0;  // 0 in a message that has no response.
  ByteSpan header;          // Borrowed for the duration of the call.
  SharedBytes payload;
  ClusterVersion version = get_active_version();  // Of the encoding.
};

// An authenticated, ordered, reliable message stream, used only on the loop that created it. Destroying it
// closes it, discards unsent messages and suppresses further callbacks; that is allowed inside its own
// callback.
class Connection {
 public:
  struct Handlers {
    std::function<void(const Message&)> on_message;
    std::function<void()> on_close;  // Connection refused, reset or closed by the peer. Called at most once.
  };

  virtual ~Connection() = default;
  // Must be called before control returns to the loop.
  virtual void set_handlers(Handlers handlers) = 0;
  // Never blocks and never invokes a callback. Messages sent in one loop iteration are written together.
  virtual void send_message(Message message) = 0;
  // Bytes accepted by send_message and not yet handed to the network. Callers bound this themselves.
  [[nodiscard]] virtual size_t get_queued_size() const = 0;
  // Increases whenever bytes arrive from the network, also those of a message that is not complete yet.
  [[nodiscard]] virtual uint64_t get_read_count() const { return 0; }
};

// Destroying a timer cancels it; that is allowed inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any earlier schedule. With delay 0 the callback runs after the events that are ready now and
  // before their output is written, which is how callers process a batch once.
  virtual void start_after(Duration delay) = 0;
  virtual void cancel_schedule() = 0;
  [[nodiscard]] virtual bool is_scheduled() const = 0;
};

// Stops accepting connections when destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

class PreparedConnections;

// A single thread of execution. post_task and the get_ functions are thread-safe; everything else is
// called on the loop itself, or before the runtime starts.
class EventLoop {
 public:
  virtual ~EventLoop() = default;
  // Tasks posted by one thread run in order.
  virtual void post_task(std::function<void()> task) = 0;
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  [[nodiscard]] virtual uint64_t generate_random() = 0;
  // A hint that a client waits for this process, which then avoids sleeping for a few milliseconds.
  virtual void record_commit_activity() {}
  [[nodiscard]] virtual std::unique_ptr<Timer> create_timer(std::function<void()> callback) = 0;
  // Returns at once; messages queue until the connection is established. A connection to a service of the
  // same process passes payloads by reference.
  [[nodiscard]] virtual std::unique_ptr<Connection> open_connection(const Address& address) = 0;
  [[nodiscard]] virtual std::unique_ptr<Listener> listen_for_service(
      Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) = 0;

  // For RpcClient; nullptr on most loops.
  [[nodiscard]] PreparedConnections* get_prepared_connections() const { return prepared_connections_; }
  void set_prepared_connections(PreparedConnections* connections) { prepared_connections_ = connections; }

  // The CPU time that the thread has used, if it runs or waits for a core or for memory; nothing otherwise.
  [[nodiscard]] virtual std::optional<Duration> get_cpu_time_if_runnable() const { return std::nullopt; }
  // The current task is about to process or free `size` bytes, so it may take longer without counting as a
  // stall.
  void announce_bulk_work(uint64_t size) {
    bulk_work_size_.store(std::max(size, get_bulk_work_size()), std::memory_order_relaxed);
  }
  void clear_bulk_work() { bulk_work_size_ = 0; }
  // The largest size that was announced since clear_bulk_work.
  [[nodiscard]] uint64_t get_bulk_work_size() const { return bulk_work_size_; }

 private:
  std::atomic<uint64_t> bulk_work_size_ = 0;
  PreparedConnections* prepared_connections_ = nullptr;
};

struct MonitoredLoop {
  std::string name;
  EventLoop* loop = nullptr;
};

// One process. Its owner creates all loops and components, starts the runtime, and stops it before destroying
// the components, so a posted task never outlives the component that it refers to.
class Runtime {
 public:
  virtual ~Runtime() = default;
  [[nodiscard]] virtual EventLoop& create_loop(const std::string& name) = 0;
  // Ends the process like a crash, for errors after which continuing could give a wrong answer. The simulator
  // implements it by throwing, so callers must not catch unknown exceptions.
  [[noreturn]] virtual void terminate_process(const std::string& reason) = 0;

  // For a loop that commits need: an instance stays a member of its site only while these loops advance.
  [[nodiscard]] EventLoop& create_monitored_loop(const std::string& name) {
    EventLoop& loop = create_loop(name);
    monitor_loop(name, loop);
    return loop;
  }
  [[nodiscard]] const std::vector<MonitoredLoop>& get_monitored_loops() const { return monitored_loops_; }

 protected:
  void monitor_loop(const std::string& name, EventLoop& loop) { monitored_loops_.push_back({name, &loop}); }

 private:
  std::vector<MonitoredLoop> monitored_loops_;
};

}  // namespace redoguard
