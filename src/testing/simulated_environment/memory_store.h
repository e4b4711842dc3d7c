#pragma once

#include <deque>
#include <optional>

#include "common/runtime/configuration_store.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {

// A store with one member per site. A request needs working links to a member that reaches a majority. One
// that times out may still be applied later. After enable_anomalies, some run twice and some reads are
// outdated.
class MemoryStore {
 public:
  MemoryStore(Environment& environment, const std::vector<std::string>& sites);

  [[nodiscard]] static Host get_member_host(const std::string& site) { return {site, InstanceId{100}}; }
  [[nodiscard]] std::unique_ptr<ConfigurationStore> create_client(EventLoop& loop);
  // While the count of a member is positive, it is down.
  void change_down_count(const std::string& site, int difference) { down_counts_.at(site) += difference; }
  // No member answers for this long, as during an election.
  void start_outage(Duration duration) { outage_end_time_ = scheduler_.get_time() + duration; }
  void enable_anomalies() { anomaly_percent_ = 3; }
  // For tests with a time limit: a lost response costs a whole timeout here, because no request is hedged.
  void disable_anomalies() { anomaly_percent_ = 0; }

 private:
  class Client;
  struct Request;
  using Values = std::map<std::string, StoredValue>;

  [[nodiscard]] bool are_connected(const std::string& first_site, const std::string& second_site);
  [[nodiscard]] bool reaches_majority(const std::string& site);
  [[nodiscard]] std::vector<StoreMemberStatus> get_member_statuses(const Host& client);
  [[nodiscard]] std::optional<Host> find_serving_member(const Host& client);
  void process_request(const std::shared_ptr<Request>& request);
  StoreResponse apply_transaction(const StoreTransaction& transaction);

  Scheduler& scheduler_;
  Network& network_;
  std::map<std::string, int> down_counts_;
  Duration outage_end_time_{};
  uint32_t anomaly_percent_ = 0;
  Values values_;
  std::deque<Values> earlier_values_;
  uint64_t revision_ = 0;
};

}  // namespace redoguard
