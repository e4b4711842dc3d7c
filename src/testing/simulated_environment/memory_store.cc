#include "testing/simulated_environment/memory_store.h"

#include <ranges>

namespace redoguard {
namespace {

constexpr size_t kMaxOutdatedRevisionCount = 100;

}  // namespace

struct MemoryStore::Request {
  SimulatedLoop& loop;
  StoreTransaction transaction;
  Duration abandon_time;  // Of the store; later than the client's timeout for some requests.
  std::function<void(Result<StoreResponse>)> complete_request;
};

class MemoryStore::Client final : public ConfigurationStore {
 public:
  Client(MemoryStore& store, SimulatedLoop& loop) : store_(store), loop_(loop) {}

  void execute_transaction(StoreTransaction transaction, Duration timeout,
                           std::function<void(Result<StoreResponse>)> callback) override {
    const uint64_t id = ++last_request_id_;
    const auto complete_request = [weak_requests = std::weak_ptr(requests_),
                                   id](Result<StoreResponse> result) {
      const auto requests = weak_requests.lock();
      if (!requests) return;
      if (const auto entry = requests->extract(id)) entry.mapped().callback(std::move(result));
    };
    PendingRequest& pending = (*requests_)[id];
    pending = {std::move(callback), loop_.create_timer([complete_request] {
                 complete_request(make_error(ErrorCode::kTimeout, "the configuration store did not answer"));
               })};
    pending.timer->start_after(timeout);

    Scheduler& scheduler = store_.scheduler_;
    const Duration lifetime = scheduler.draw_duration(timeout / 2, scheduler.draw_percent(20) ? 5s : timeout);
    auto request = std::make_shared<Request>(
        Request{loop_, std::move(transaction), scheduler.get_time() + lifetime, complete_request});
    scheduler.schedule_after(scheduler.draw_duration(200us, 3ms),
                             [&store = store_, request] { store.process_request(request); });
  }

  void probe_members(Duration timeout,
                     std::function<void(std::vector<StoreMemberStatus>)> callback) override {
    const uint64_t id = ++last_request_id_;
    std::vector<StoreMemberStatus> statuses = store_.get_member_statuses(loop_.get_process().get_host());
    const bool are_all_reachable = std::ranges::all_of(statuses, &StoreMemberStatus::is_reachable);
    PendingProbe& probe =
        probes_[id] = {std::bind_front(std::move(callback), std::move(statuses)),
                       loop_.create_timer([this, id] { probes_.extract(id).mapped().callback(); })};
    probe.timer->start_after(are_all_reachable ? std::min<Duration>(timeout, 30ms + store_.latency_)
                                               : timeout);
  }

  void prefer_leader_site(const std::string& site, const std::function<void()>& on_finished) override {
    if (!site.empty()) store_.leader_site_ = site;
    on_finished();
  }

 private:
  struct PendingProbe {
    std::function<void()> callback;
    std::unique_ptr<Timer> timer;
  };
  struct PendingRequest {
    std::function<void(Result<StoreResponse>)> callback;
    std::unique_ptr<Timer> timer;
  };
  using PendingRequests = std::map<uint64_t, PendingRequest>;

  MemoryStore& store_;
  SimulatedLoop& loop_;
  uint64_t last_request_id_ = 0;
  std::shared_ptr<PendingRequests> requests_ = std::make_shared<PendingRequests>();
  std::map<uint64_t, PendingProbe> probes_;
};

MemoryStore::MemoryStore(Environment& environment, const std::vector<std::string>& sites)
    : scheduler_(environment.get_scheduler()), network_(environment.get_network()) {
  for (const std::string& site : sites) {
    down_counts_[site] = 0;
    images_[site] = std::make_shared<State>();
  }
}

std::unique_ptr<ConfigurationStore> MemoryStore::create_client(EventLoop& loop) {
  return std::make_unique<Client>(*this, dynamic_cast<SimulatedLoop&>(loop));
}

bool MemoryStore::are_connected(const std::string& first_site, const std::string& second_site) {
  const Host first = get_member_host(first_site);
  const Host second = get_member_host(second_site);
  return down_counts_[first_site] == 0 && down_counts_[second_site] == 0 &&
         network_.get_link(first, second).cut_count == 0 && network_.get_link(second, first).cut_count == 0;
}

bool MemoryStore::reaches_majority(const std::string& site) {
  const size_t voter_count = std::ranges::count_if(down_counts_, [&](const auto& other) {
    return !suspended_members_.contains(other.first) && are_connected(site, other.first);
  });
  return !suspended_members_.contains(site) && 2 * voter_count > down_counts_.size();
}

void MemoryStore::resume_votes() {
  const auto sites = std::views::keys(down_counts_);
  for (const std::string& site : std::set(suspended_members_)) {
    const auto is_connected = [&](const std::string& other) { return are_connected(site, other); };
    const auto is_current = [&](const std::string& other) {
      return is_connected(other) && reaches_majority(other);
    };
    if (!std::ranges::all_of(sites, is_connected) && std::ranges::none_of(sites, is_current)) continue;
    images_[site] = std::ranges::max(std::views::values(images_), {}, &State::sequence);
    suspended_members_.erase(site);
  }
}

std::vector<StoreMemberStatus> MemoryStore::get_member_statuses(const Host& client) {
  resume_votes();
  std::vector<StoreMemberStatus> statuses;
  for (const auto& [site, down_count] : down_counts_) {
    const Host host = get_member_host(site);
    const bool is_reachable = down_count == 0 && network_.get_link(client, host).cut_count == 0 &&
                              network_.get_link(host, client).cut_count == 0;
    statuses.push_back({site, is_reachable,
                        is_reachable && reaches_majority(site) && scheduler_.get_time() >= outage_end_time_,
                        site == slow_member_ ? latency_ : Duration::zero(), latency_});
  }
  return statuses;
}

std::optional<Host> MemoryStore::find_serving_member(const Host& client) {
  if (scheduler_.get_time() < outage_end_time_) return std::nullopt;
  resume_votes();
  std::optional<Host> nearest;
  for (const auto& member : down_counts_) {
    const Host host = get_member_host(member.first);
    const Link& link = network_.get_link(client, host);
    if (!reaches_majority(member.first) || link.cut_count != 0) continue;
    if (!nearest || link.delay < network_.get_link(client, *nearest).delay) nearest = host;
  }
  return nearest;
}

void MemoryStore::process_request(const std::shared_ptr<Request>& request) {
  if (scheduler_.get_time() > request->abandon_time) return;
  const Host& client = request->loop.get_process().get_host();
  const std::optional<Host> member = find_serving_member(client);
  if (!member) {
    return scheduler_.schedule_after(scheduler_.draw_duration(20ms, 100ms),
                                     [this, request] { process_request(request); });
  }
  StoreResponse response = apply_transaction(member->site, request->transaction);
  if (scheduler_.draw_percent(anomaly_percent_)) {
    scheduler_.schedule_after(scheduler_.draw_duration(0ms, 500ms),
                              [this, request] { process_request(request); });
    if (scheduler_.draw_percent(50)) return;
  }
  const Link& link = network_.get_link(*member, client);
  if (link.cut_count != 0) return;
  const Duration delay = latency_ + 2 * link.delay + link.extra_delay + scheduler_.draw_duration(1ms, 4ms);
  scheduler_.schedule_after(delay, [request, response = std::move(response)] {
    request->loop.deliver_task([request, response] { request->complete_request(response); });
  });
}

StoreResponse MemoryStore::apply_transaction(const std::string& site, const StoreTransaction& transaction) {
  std::vector<Image*> voter_images;
  Image image = images_.at(site);
  for (auto& [other, other_image] : images_) {
    if (suspended_members_.contains(other) || !are_connected(site, other)) continue;
    voter_images.push_back(&other_image);
    if (other_image->sequence > image->sequence) image = other_image;
  }
  const auto get_value = [&](const std::string& key) {
    return image->values.contains(key) ? image->values.at(key) : StoredValue{};
  };
  StoreResponse response;
  response.is_applied = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
    return get_value(condition.key).revision == condition.expected_revision;
  });
  if (response.is_applied && !transaction.writes.empty()) {
    earlier_images_.push_back(image);
    if (earlier_images_.size() > kMaxOutdatedRevisionCount) earlier_images_.pop_front();
    State next{image->values, image->revision + 1, ++last_sequence_};
    for (const StoreTransaction::Write& write : transaction.writes)
      next.values[write.key] = {write.value, next.revision};
    image = std::make_shared<State>(std::move(next));
  }
  for (Image* voter_image : voter_images) *voter_image = image;
  if (transaction.writes.empty() && !earlier_images_.empty() && scheduler_.draw_percent(anomaly_percent_)) {
    image = scheduler_.draw_element(earlier_images_);
  }
  std::ranges::transform(transaction.read_keys, std::back_inserter(response.values), get_value);
  return response;
}

}  // namespace redoguard
