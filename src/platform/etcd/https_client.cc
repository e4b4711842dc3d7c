#include "platform/etcd/https_client.h"

#include <pthread.h>

#include <utility>

#include "common/base/check.h"
#include "platform/config/host_addresses.h"

namespace redoguard {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxResponseSize = 8 * kMebibyte;
constexpr long kMaxCachedConnectionCount = 32;
// A handshake costs milliseconds of CPU, and a spare connection is needed just when the machine is
// overloaded.
constexpr long kMaxIdleConnectionSeconds = 86400;
// On a thread that waits for a core, one handshake delays all responses by hundreds of milliseconds, and
// their retries would need further connections. So after a call into libcurl that exceeds kMaxCallDuration, a
// server with a connection gets no other for kBackoffFactor times the excess.
constexpr Duration kMaxCallDuration = 50ms;
constexpr int kBackoffFactor = 4;
constexpr Duration kMaxBackoff = 2s;
constexpr Duration kIdlePollInterval = 1s;
constexpr Duration kMaxAddressAge = 10s;

size_t append_response(char* data, size_t /*element_size*/, size_t size, void* response_body) {
  auto& body = *static_cast<std::string*>(response_body);
  if (body.size() + size > kMaxResponseSize) return 0;
  body.append(data, size);
  return size;
}

int record_connection(void* is_connecting, char* /*server_address*/, char* /*local_address*/,
                      int /*server_port*/, int /*local_port*/) {
  *static_cast<bool*>(is_connecting) = false;
  return CURL_PREREQFUNC_OK;
}

std::string get_url_part(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed_url(curl_url(), curl_url_cleanup);
  curl_url_set(parsed_url.get(), CURLUPART_URL, url.c_str(), 0);
  char* text = nullptr;
  if (curl_url_get(parsed_url.get(), part, &text, CURLU_DEFAULT_PORT) != CURLUE_OK) return {};
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

// An entry of CURLOPT_RESOLVE stays in libcurl's cache until another replaces it. libcurl's own entries
// expire after a minute, and a new connection would then depend on the name server.
curl_slist* create_resolve_list(const std::string& url) {
  const std::string host = get_url_part(url, CURLUPART_HOST);
  if (host.starts_with('[') || is_literal_address(host)) return nullptr;
  const std::optional<Result<HostAddresses>> addresses = poll_host_addresses(host, kMaxAddressAge);
  if (!addresses || !*addresses) return nullptr;
  const std::string entry =
      fmt::format("{}:{}:[{}]", host, get_url_part(url, CURLUPART_PORT), fmt::join(**addresses, "],["));
  return curl_slist_append(nullptr, entry.c_str());
}

// A member without a leader holds a request for 6 s. With Grpc-Timeout its gateway returns an error after
// `server_timeout`, so the connection stays open.
curl_slist* create_headers(const std::vector<std::string>& header_lines, Duration server_timeout) {
  // Without the empty Expect header, libcurl spends a round trip before a large body.
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");
  for (const std::string& line : header_lines) headers = curl_slist_append(headers, line.c_str());
  return curl_slist_append(headers, fmt::format("Grpc-Timeout: {}m", server_timeout / 1ms + 1).c_str());
}

}  // namespace

HttpsClient::HttpsClient(CredentialFiles credentials, Duration min_transfer_timeout)
    : credentials_(std::move(credentials)), min_transfer_timeout_(min_transfer_timeout) {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  REDOGUARD_CHECK(initialization == CURLE_OK && multi_handle_ != nullptr);
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, kMaxCachedConnectionCount);
  thread_ = std::thread([this] { run_transfers(); });
}

HttpsClient::~HttpsClient() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  for (const auto& [address, server] : servers_) {
    for (const auto& [handle, transfer] : server.transfers) {
      curl_multi_remove_handle(multi_handle_, handle);
      curl_easy_cleanup(handle);
    }
  }
  curl_multi_cleanup(multi_handle_);
}

void HttpsClient::post_request(std::string url, std::vector<std::string> header_lines, std::string body,
                               Duration timeout, Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    submissions_.push_back({std::move(url), std::move(header_lines), std::move(body), Clock::now() + timeout,
                            std::move(callback)});
  }
  curl_multi_wakeup(multi_handle_);
}

void HttpsClient::run_transfers() {
  pthread_setname_np(pthread_self(), "etcd-client");
  while (true) {
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    std::vector<Transfer> submissions = std::exchange(submissions_, {});
    lock.unlock();
    for (Transfer& transfer : submissions) {
      const std::string address =
          get_url_part(transfer.url, CURLUPART_HOST) + ":" + get_url_part(transfer.url, CURLUPART_PORT);
      servers_[address].waiting_transfers.push_back(std::move(transfer));
    }
    TimePoint wakeup_time = Clock::now() + kIdlePollInterval;
    for (auto& [address, server] : servers_)
      wakeup_time = std::min(wakeup_time, start_waiting_transfers(server));
    // A transfer that has just started ends the wait at once.
    const Duration timeout = std::max(wakeup_time - Clock::now(), Duration::zero());
    curl_multi_poll(multi_handle_, nullptr, 0, static_cast<int>(timeout / 1ms) + 1, nullptr);

    const TimePoint start_time = Clock::now();
    int running_count = 0;
    curl_multi_perform(multi_handle_, &running_count);
    const TimePoint now = Clock::now();
    backoff_end_time_ =
        std::max(backoff_end_time_,
                 now + std::min(kBackoffFactor * (now - start_time - kMaxCallDuration), kMaxBackoff));
    finish_transfers();
  }
}

bool HttpsClient::can_start_transfer(const Server& server, TimePoint now) const {
  if (server.idle_connection_count > 0 || server.transfers.empty()) return true;
  // Concurrent handshakes with an overloaded server would all time out.
  return now >= backoff_end_time_ &&
         std::ranges::none_of(server.transfers, [](const auto& entry) { return entry.second.is_connecting; });
}

TimePoint HttpsClient::start_waiting_transfers(Server& server) {
  const TimePoint now = Clock::now();
  std::vector<Transfer>& waiting_transfers = server.waiting_transfers;
  for (Transfer& transfer : std::exchange(waiting_transfers, {})) {
    if (now < transfer.deadline) {
      waiting_transfers.push_back(std::move(transfer));
    } else {
      transfer.callback(make_error(ErrorCode::kTimeout, "no connection was available: url={}", transfer.url));
    }
  }
  // The newest request has the most time left for its response.
  for (; !waiting_transfers.empty() && can_start_transfer(server, now); waiting_transfers.pop_back())
    start_transfer(server, std::move(waiting_transfers.back()));
  if (waiting_transfers.empty()) return TimePoint::max();
  const TimePoint deadline = std::ranges::min_element(waiting_transfers, {}, &Transfer::deadline)->deadline;
  return now < backoff_end_time_ ? std::min(deadline, backoff_end_time_) : deadline;
}

void HttpsClient::start_transfer(Server& server, Transfer transfer) {
  CURL* handle = curl_easy_init();
  REDOGUARD_CHECK(handle != nullptr);
  Transfer& stored = server.transfers.emplace(handle, std::move(transfer)).first->second;
  stored.is_connecting = server.idle_connection_count == 0;
  if (!stored.is_connecting) --server.idle_connection_count;
  curl_easy_setopt(handle, CURLOPT_PRIVATE, &server);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, record_connection);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &stored.is_connecting);
  curl_easy_setopt(handle, CURLOPT_URL, stored.url.c_str());
  stored.resolve_list.reset(create_resolve_list(stored.url), curl_slist_free_all);
  curl_easy_setopt(handle, CURLOPT_RESOLVE, stored.resolve_list.get());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, stored.request_body.c_str());
  const Duration remaining_time = stored.deadline - Clock::now();
  stored.headers.reset(
      create_headers(stored.header_lines, std::max(remaining_time, min_transfer_timeout_ / 2)),
      curl_slist_free_all);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, stored.headers.get());
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  const Duration timeout = std::max(remaining_time, min_transfer_timeout_);
  // A timeout of 0 would mean none.
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, std::max<long>(timeout / 1ms, 1));
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, kMaxIdleConnectionSeconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  // Otherwise a timeout waits for a pending getaddrinfo on this thread, which stalls every lease renewal. The
  // detached resolver thread frees its own memory.
  curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(handle, CURLOPT_CAINFO, credentials_.authority_certificate.c_str());
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // `rotate-ca` changes the file.
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYPEER, 1L);
  curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 2L);
  curl_easy_setopt(handle, CURLOPT_SSLCERT, credentials_.certificate.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLKEY, credentials_.key.c_str());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &stored.response_body);
  curl_multi_add_handle(multi_handle_, handle);
}

void HttpsClient::finish_transfers() {
  int queued_count = 0;
  while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &queued_count)) {
    CURL* handle = message->easy_handle;
    const CURLcode code = message->data.result;
    long status = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    Server* server = nullptr;
    curl_easy_getinfo(handle, CURLINFO_PRIVATE, &server);
    curl_multi_remove_handle(multi_handle_, handle);
    curl_easy_cleanup(handle);
    Transfer transfer = std::move(server->transfers.extract(handle).mapped());
    if (code == CURLE_OK) ++server->idle_connection_count;
    if (code != CURLE_OK) {
      transfer.callback(
          make_error(code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                     "{}: url={}", curl_easy_strerror(code), transfer.url));
    } else if (status != 200 && status != 204) {
      transfer.callback(make_error(ErrorCode::kUnavailable, "HTTP status {}: url={} body={:.200}", status,
                                   transfer.url, transfer.response_body));
    } else {
      transfer.callback(std::move(transfer.response_body));
    }
  }
}

}  // namespace redoguard
