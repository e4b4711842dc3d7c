#pragma once

#include <deque>
#include <optional>
#include <set>

#include "common/runtime/configuration_store.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {

// A store with one member per site. A request needs working links to a member that reaches a majority. One
// that times out may still be applied later. After enable_anomalies, some run twice and some reads are
// outdated.
class MemoryStore {
 public:
  struct State {
    std::map<std::string, StoredValue> values;
    uint64_t revision = 0;
    uint64_t sequence = 0;  // Keeps increasing when the store loses writes.
  };
  using Image = std::shared_ptr<const State>;

  MemoryStore(Environment& environment, const std::vector<std::string>& sites);

  [[nodiscard]] static Host get_member_host(const std::string& site) { return {site, InstanceId{100}}; }
  [[nodiscard]] std::unique_ptr<ConfigurationStore> create_client(EventLoop& loop);
  // While the count of a member is positive, it is down.
  void change_down_count(const std::string& site, int difference) { down_counts_.at(site) += difference; }
  [[nodiscard]] Image copy_image(const std::string& site) const { return images_.at(site); }
  // A majority of members that all lack some writes continues without them.
  void restore_image(const std::string& site, Image image) { images_.at(site) = std::move(image); }
  // The member does not vote until the others have a majority or all members are connected, like an etcd
  // member after a reboot.
  void suspend_vote(const std::string& site) { suspended_members_.insert(site); }
  // No member answers for this long, as during an election.
  void start_outage(Duration duration) { outage_end_time_ = scheduler_.get_time() + duration; }
  // Every answer of a transaction or a probe takes this much longer.
  void set_latency(Duration latency) { latency_ = latency; }
  // Probes report that latency as the round trip to the member of `site`.
  void set_slow_member(const std::string& site) { slow_member_ = site; }
  // The last site that a client has asked for. It has no effect on the store.
  [[nodiscard]] const std::string& get_leader_site() const { return leader_site_; }
  void enable_anomalies() { anomaly_percent_ = 3; }
  // For tests with a time limit: a lost response costs a whole timeout here, because no request is hedged.
  void disable_anomalies() { anomaly_percent_ = 0; }

 private:
  class Client;
  struct Request;

  [[nodiscard]] bool are_connected(const std::string& first_site, const std::string& second_site);
  [[nodiscard]] bool reaches_majority(const std::string& site);
  [[nodiscard]] std::vector<StoreMemberStatus> get_member_statuses(const Host& client);
  [[nodiscard]] std::optional<Host> find_serving_member(const Host& client);
  void process_request(const std::shared_ptr<Request>& request);
  void resume_votes();
  StoreResponse apply_transaction(const std::string& site, const StoreTransaction& transaction);

  Scheduler& scheduler_;
  Network& network_;
  std::map<std::string, int> down_counts_;
  Duration outage_end_time_{};
  Duration latency_{};
  std::string slow_member_;
  std::string leader_site_;
  uint32_t anomaly_percent_ = 0;
  std::set<std::string> suspended_members_;
  std::map<std::string, Image> images_;
  std::deque<Image> earlier_images_;
  uint64_t last_sequence_ = 0;
};

}  // namespace redoguard
