#include "platform/object_store/s3_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <curl/curl.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <thread>

#include "common/base/check.h"

namespace redoguard {
namespace {

using XmlTree = boost::property_tree::ptree;
using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 20;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;

struct S3Request {
  const char* method = "GET";
  std::string key;    // Empty for the bucket.
  std::string query;  // Encoded and sorted, as the signature needs it.
  std::vector<std::string> headers;
  ByteSpan body;
};

struct S3Response {
  long status = 0;
  Bytes body;
  std::string tag;
};

std::string encode_url_part(std::string_view text, std::string_view kept_characters) {
  std::string encoded;
  for (const char character : text) {
    const bool is_kept =
        absl::ascii_isalnum(character) || kept_characters.find(character) != std::string_view::npos;
    encoded += is_kept ? std::string(1, character) : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return encoded;
}

std::string compute_sha256_text(ByteSpan bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString(digest);
}

// The tree is empty if `text` is not XML.
XmlTree parse_xml(const Bytes& text) {
  XmlTree tree;
  std::istringstream input(text);
  try {
    boost::property_tree::read_xml(input, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

// kUnavailable if a repetition may succeed.
Error describe_refusal(const S3Request& request, const S3Response& response) {
  const XmlTree tree = parse_xml(response.body);
  const std::string name = tree.get("Error.Code", "");
  ErrorCode code = ErrorCode::kInvalidArgument;
  if (name == (request.key.empty() ? "NoSuchBucket" : "NoSuchKey")) code = ErrorCode::kNotFound;
  if (response.status == 412) code = ErrorCode::kConflict;
  if (response.status >= 500 || response.status == 408 || response.status == 429 ||
      name == "RequestTimeout" || name == "ConditionalRequestConflict")
    code = ErrorCode::kUnavailable;
  return {code, std::string(absl::StripTrailingAsciiWhitespace(
                    fmt::format("status={} {} {}", response.status, name, tree.get("Error.Message", ""))))};
}

size_t append_body(char* data, size_t /*unit_size*/, size_t size, void* body) {
  static_cast<Bytes*>(body)->append(data, size);
  return size;
}

class S3Client final : public ObjectStore {
 public:
  S3Client(S3Settings settings, S3Location location)
      : settings_(std::move(settings)), location_(std::move(location)) {
    [[maybe_unused]] static const CURLcode kInitialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  }

  Result<std::vector<ObjectEntry>> list_objects(const std::string& key_prefix) override {
    std::vector<ObjectEntry> entries;
    for (std::string token;;) {
      const std::string query =
          fmt::format("{}list-type=2&max-keys=1000&prefix={}",
                      token.empty() ? "" : "continuation-token=" + encode_url_part(token, "-._~") + "&",
                      encode_url_part(location_.prefix + key_prefix, "-._~"));
      const Result<S3Response> response = send_request({.query = query});
      if (!response) return tl::unexpected(response.error());
      try {
        const XmlTree page = parse_xml(response->body).get_child("ListBucketResult");
        for (const auto& [name, child] : page) {
          if (name == "Contents") entries.push_back(parse_entry(child));
        }
        if (!page.get<bool>("IsTruncated")) return entries;
        token = page.get<std::string>("NextContinuationToken");
      } catch (const std::exception& error) {
        return make_error(ErrorCode::kInvalidArgument, "invalid listing of {}: {}", location_.format_url(),
                          error.what());
      }
    }
  }

  Result<StoredObject> get_object(const std::string& key, std::optional<ObjectRange> range) override {
    S3Request request{.key = key};
    if (range)
      request.headers = {fmt::format("Range: bytes={}-{}", range->offset, range->offset + range->size - 1)};
    return send_request(request).map([&](S3Response response) {
      if (response.status == 416) response.body.clear();
      if (range && response.status == 200)
        response.body = response.body.substr(std::min(range->offset, response.body.size()), range->size);
      return StoredObject{std::move(response.body), std::move(response.tag)};
    });
  }

  Result<std::string> put_object(const std::string& key, ByteSpan content,
                                 const std::optional<std::string>& expected_tag) override {
    S3Request request{"PUT", key, "", {"Content-Type: application/octet-stream"}, content};
    if (expected_tag)
      request.headers.push_back(expected_tag->empty() ? "If-None-Match: *" : "If-Match: " + *expected_tag);
    Result<S3Response> response = send_request(request);
    if (response) return response->tag;
    if (response.error().code == ErrorCode::kNotFound) response.error().code = ErrorCode::kConflict;
    if (response.error().code != ErrorCode::kConflict) return tl::unexpected(response.error());
    // An earlier attempt may have succeeded without a response.
    const Result<StoredObject> stored = get_object(key, std::nullopt);
    if (stored && stored->content == content) return stored->tag;
    return tl::unexpected(response.error());
  }

  Result<> delete_object(const std::string& key) override {
    const Result<S3Response> response = send_request({"DELETE", key});
    if (response || response.error().code == ErrorCode::kNotFound) return {};
    return tl::unexpected(response.error());
  }

 private:
  [[nodiscard]] ObjectEntry parse_entry(const XmlTree& entry) const {
    absl::Time time;
    if (std::string error;
        !absl::ParseTime(absl::RFC3339_full, entry.get<std::string>("LastModified"), &time, &error))
      throw std::runtime_error(error);
    return {entry.get<std::string>("Key").substr(location_.prefix.size()), entry.get<uint64_t>("Size"),
            std::chrono::floor<WallTime::duration>(absl::ToChronoTime(time))};
  }

  Result<S3Response> send_request(const S3Request& request) {
    const auto deadline = std::chrono::steady_clock::now() + settings_.retry_timeout;
    for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      Result<S3Response> response = perform_request(request);
      if (response && (response->status / 100 == 2 || response->status == 416)) return response;
      Error error = response ? describe_refusal(request, *response) : response.error();
      error.message = fmt::format("{} {}/{} at {} failed: {}", request.method, location_.format_url(),
                                  request.key, settings_.endpoint, error.message);
      if (error.code != ErrorCode::kUnavailable || std::chrono::steady_clock::now() + delay > deadline)
        return tl::unexpected(error);
      if (delay == kMinRetryDelay)
        spdlog::warn("{}; retrying for {} s", error.message, settings_.retry_timeout / 1s);
      std::this_thread::sleep_for(delay);
    }
  }

  Result<S3Response> perform_request(const S3Request& request) {
    const std::string url =
        fmt::format("{}/{}{}", settings_.endpoint, location_.bucket,
                    request.key.empty() ? "?" + request.query
                                        : "/" + encode_url_part(location_.prefix + request.key, "-._~/"));
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
        curl_slist_append(nullptr, ("x-amz-content-sha256: " + compute_sha256_text(request.body)).c_str()),
        curl_slist_free_all);
    if (!settings_.session_token.empty())
      curl_slist_append(headers.get(), ("x-amz-security-token: " + settings_.session_token).c_str());
    for (const std::string& header : request.headers) curl_slist_append(headers.get(), header.c_str());

    S3Response response;
    CurlHandle handle = take_handle();
    curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_CUSTOMREQUEST, request.method);
    curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &response.body);
    if (request.method == std::string_view("PUT")) {
      curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDSIZE_LARGE,
                       static_cast<curl_off_t>(request.body.size()));
      curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    }
    if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
      const bool is_permanent = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
                                code == CURLE_URL_MALFORMAT;
      return make_error(is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}",
                        curl_easy_strerror(code));
    }
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
    if (curl_header* tag = nullptr;
        curl_easy_header(handle.get(), "ETag", 0, CURLH_HEADER, -1, &tag) == CURLHE_OK)
      response.tag = tag->value;
    std::erase(response.tag, '"');  // Ceph refuses an If-Match with the quotes, and AWS accepts both forms.
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return response;
  }

  // An idle handle keeps its connection.
  CurlHandle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) idle_handles_.emplace_back(curl_easy_init(), curl_easy_cleanup);
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    REDOGUARD_CHECK(handle != nullptr);
    curl_easy_reset(handle.get());
    curl_easy_setopt(handle.get(), CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
    curl_easy_setopt(handle.get(), CURLOPT_USERNAME, settings_.access_key_id.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_body);
    curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle.get(), CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    if (!settings_.authority_file.empty()) {
      curl_easy_setopt(handle.get(), CURLOPT_CAINFO, settings_.authority_file.c_str());
      // Otherwise libcurl also trusts the system's directory of authorities.
      curl_easy_setopt(handle.get(), CURLOPT_CAPATH, nullptr);
    }
    return handle;
  }

  const S3Settings settings_;
  const S3Location location_;
  std::mutex mutex_;
  std::vector<CurlHandle> idle_handles_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_s3_client(S3Settings settings, S3Location location) {
  return std::make_unique<S3Client>(std::move(settings), std::move(location));
}

}  // namespace redoguard
