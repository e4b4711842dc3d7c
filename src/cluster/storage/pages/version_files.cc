#include "cluster/storage/pages/version_files.h"

#include "cluster/storage/request_router.h"

namespace redoguard::storage {
namespace {

constexpr std::string_view kFilePrefix = "versions-";
constexpr size_t kMaxSlotCount = 8192;
constexpr uint64_t kFreeSpaceDivisor = 4;
constexpr Duration kSpaceCheckInterval = 250ms;

std::string get_version_file_name(uint32_t file_index) {
  return fmt::format("{}{}", kFilePrefix, file_index);
}

// Splits `slots` into runs of consecutive slots.
std::vector<std::span<const uint32_t>> find_runs(std::span<const uint32_t> slots) {
  std::vector<std::span<const uint32_t>> runs;
  while (!slots.empty()) {
    size_t count = 1;
    while (count < slots.size() && slots[count] == slots[0] + count) ++count;
    runs.push_back(slots.first(count));
    slots = slots.subspan(count);
  }
  return runs;
}

}  // namespace

VersionFiles::VersionFiles(DiskClient& disk, const StorageSettings& settings)
    : disk_(disk), settings_(settings), space_timer_(disk.get_loop().create_timer([this] {
        if (!files_.empty()) changes_.enqueue_task(check_free_space());
      })) {}

void VersionFiles::set_token(std::optional<FencingToken> token, bool is_site_empty) {
  token_ = is_site_empty ? std::nullopt : token;
  if (is_site_empty) registrations_.clear();
  if (!is_site_empty && !token) return;
  if (std::exchange(are_files_current_, !is_site_empty) == is_site_empty)
    changes_.enqueue_task(remove_all_files());
}

Result<> VersionFiles::validate_request(FencingToken token, size_t slot_count) const {
  if (token != token_) return make_error(ErrorCode::kFenced, "the token is not the applier's");
  if (slot_count <= kMaxSlotCount) return {};
  return make_error(ErrorCode::kLimitExceeded, "slot_count={} exceeds {}", slot_count, kMaxSlotCount);
}

void VersionFiles::serve_request(const OpenVersions& request, ResultCallback<VersionList> callback) {
  if (const Result<> validity = validate_request(request.token, 0); !validity)
    return callback(tl::unexpected(validity.error()));
  changes_.enqueue_task(forward_result(open_versions(request), std::move(callback)));
}

void VersionFiles::serve_request(WriteVersions request, ResultCallback<EmptyResponse> callback) {
  if (const Result<> validity = validate_request(request.token, request.slots.size()); !validity)
    return callback(tl::unexpected(validity.error()));
  if (request.slots.empty() || request.ranges.size() != request.slots.size() ||
      request.pages.size() != request.slots.size() * kPageSize) {
    return callback(make_error(ErrorCode::kInvalidArgument,
                               "payload_size={} or range_count={} is invalid for slot_count={}",
                               request.pages.size(), request.ranges.size(), request.slots.size()));
  }
  changes_.enqueue_task(forward_result(write_versions(std::move(request)), std::move(callback)));
}

void VersionFiles::serve_request(ReadVersions request, ResultCallback<VersionImages> callback) {
  if (const Result<> validity = validate_request(request.token, request.slots.size()); !validity)
    return callback(tl::unexpected(validity.error()));
  reads_.start_task(forward_result(read_versions(std::move(request)), std::move(callback)));
}

void VersionFiles::serve_request(const RemoveVersions& request,
                                 const ResultCallback<EmptyResponse>& callback) {
  callback(validate_request(request.token, 0).map([&] {
    changes_.enqueue_task(remove_file(request.file_index));
    return EmptyResponse{};
  }));
}

void VersionFiles::serve_request(WriteRegistrations request, const ResultCallback<EmptyResponse>& callback) {
  callback(validate_request(request.token, 0).map([&] {
    registrations_ = std::move(request.registrations);
    registration_time_ = disk_.get_loop().get_time();
    return EmptyResponse{};
  }));
}

void VersionFiles::serve_request(ReadRegistrations /*request*/,
                                 const ResultCallback<ReadRegistrations::Response>& callback) const {
  std::vector<StoredRegistration> registrations = registrations_;
  for (StoredRegistration& registration : registrations)
    registration.lifetime -= disk_.get_loop().get_time() - registration_time_;
  callback(std::move(registrations));
}

Task<Result<VersionList>> VersionFiles::open_versions(OpenVersions request) {
  while (!files_.empty() && files_.rbegin()->first >= request.file_count) {
    const uint32_t file_index = files_.rbegin()->first;
    co_await remove_file(file_index);
  }
  Bytes ranges;
  if (const auto file = files_.find(request.file_index); file != files_.end()) {
    for (const VersionRange& range : file->second.ranges) ranges += get_object_bytes(range);
  }
  co_return VersionList{SharedBytes(std::move(ranges))};
}

Task<Result<EmptyResponse>> VersionFiles::write_versions(WriteVersions request) {
  co_await check_free_space();
  bool has_space = has_spare_space_;
  const std::string name = get_version_file_name(request.file_index);
  const uint64_t slot_count = std::ranges::max(request.slots) + uint64_t{1};
  const uint64_t file_size = round_up(slot_count * kPageSize, settings_.data_file_growth_size);
  if (has_space && files_[request.file_index].size < file_size) {
    has_space = may_grow_by(file_size - files_[request.file_index].size);
    if (has_space) has_space = co_await disk_.resize_file(name, file_size);
    if (has_space) files_[request.file_index].size = file_size;
  }
  const std::vector<std::span<const uint32_t>> runs = find_runs(request.slots);
  ByteSpan pages = request.pages.get_span();
  // One write at a time, because redo writes queue behind them.
  for (size_t index = 0; has_space && index < runs.size(); ++index) {
    const SharedBytes run_pages = disk_.gather_bytes(pages.substr(0, runs[index].size() * kPageSize));
    pages.remove_prefix(run_pages.size());
    has_space = co_await disk_.write_range(name, runs[index].front() * kPageSize, run_pages);
  }
  if (!has_space) co_return make_error(ErrorCode::kDiskFull, "no space for old page versions");
  std::vector<VersionRange>& ranges = files_[request.file_index].ranges;
  ranges.resize(std::max(ranges.size(), slot_count));
  for (size_t index = 0; index < request.slots.size(); ++index)
    ranges[request.slots[index]] = request.ranges[index];
  co_return EmptyResponse{};
}

Task<Result<VersionImages>> VersionFiles::read_versions(ReadVersions request) {
  std::vector<std::pair<Future<SharedBytes>, size_t>> reads;  // With their sizes.
  for (const std::span<const uint32_t> run : find_runs(request.slots)) {
    const size_t size = run.size() * kPageSize;
    reads.emplace_back(
        disk_.read_range(get_version_file_name(request.file_index), run.front() * kPageSize, size), size);
  }
  Bytes pages(request.slots.size() * kPageSize, '\0');
  char* output = pages.data();
  for (const auto& [read, size] : reads) {
    const SharedBytes bytes = co_await read;
    bytes.get_span().copy(output, size);
    output += size;
  }
  co_return VersionImages{SharedBytes(std::move(pages))};
}

Task<> VersionFiles::remove_file(uint32_t file_index) {
  const std::string name = get_version_file_name(file_index);
  if (files_.erase(file_index) != 0) co_await disk_.remove_file(name);
}

Task<> VersionFiles::remove_all_files() {
  files_.clear();
  const std::vector<DiskFile> files = co_await disk_.list_files();
  for (const DiskFile& file : files) {
    if (file.name.starts_with(kFilePrefix)) co_await disk_.remove_file(file.name);
  }
}

bool VersionFiles::may_grow_by(uint64_t size) const {
  uint64_t total_size = 0;
  for (const auto& [file_index, file] : files_) total_size += file.size;
  return total_size + size <=
         std::max(settings_.unconditional_versions_size, (free_size_ + total_size) / kFreeSpaceDivisor);
}

Task<> VersionFiles::check_free_space() {
  free_size_ = co_await disk_.get_free_size();
  has_spare_space_ = free_size_ > settings_.reserved_disk_size + settings_.disk_headroom_size;
  if (!has_spare_space_) co_await remove_all_files();
  space_timer_->start_after(kSpaceCheckInterval);
}

}  // namespace redoguard::storage
