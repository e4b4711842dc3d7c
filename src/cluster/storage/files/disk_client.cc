#include "cluster/storage/files/disk_client.h"

namespace redoguard::storage {

using enum DiskOperation;

template <typename T>
Future<T> DiskClient::submit_request(DiskRequest request, std::optional<ErrorCode> returned_error,
                                     T DiskResponse::*field) {
  Future<T> future;
  const bool is_write = request.operation >= kWrite && request.operation <= kSync;
  const std::optional<TimePoint> redo_start_time =
      request.operation == kWriteGrouped ? std::optional(loop_.get_time()) : std::nullopt;
  disk_.submit_request(loop_, std::move(request), [=, this](Result<DiskResponse> response) {
    if (!response && response.error().code != returned_error) {
      terminate_process(fmt::format("disk operation failed: {}", response.error().message));
    }
    if (is_write) last_write_time_ = loop_.get_time();
    if (redo_start_time) read_throttle_.record_redo_write(*redo_start_time);
    if constexpr (std::is_same_v<T, bool>) {
      future.set_value(response.has_value());
    } else {
      future.set_value(response ? std::move((*response).*field) : T{});
    }
  });
  return future;
}

Future<SharedBytes> DiskClient::read_range(const std::string& name, uint64_t offset, uint64_t size) {
  return submit_request({kRead, name, offset, size}, ErrorCode::kNotFound, &DiskResponse::data);
}

Future<std::vector<DiskFile>> DiskClient::list_files() {
  return submit_request({kListFiles}, {}, &DiskResponse::files);
}

Future<std::vector<DiskRange>> DiskClient::list_data_ranges(const std::string& name, uint64_t offset,
                                                            uint64_t size) {
  return submit_request({kListDataRanges, name, offset, size}, ErrorCode::kNotFound, &DiskResponse::ranges);
}

Future<uint64_t> DiskClient::get_free_size() {
  return submit_request({kGetFreeSize}, {}, &DiskResponse::free_size);
}

Future<bool> DiskClient::write_range(const std::string& name, uint64_t offset, SharedBytes data) {
  return submit_request<bool>({kWrite, name, offset, data.size(), data}, ErrorCode::kDiskFull);
}

Future<bool> DiskClient::resize_file(const std::string& name, uint64_t size) {
  return submit_request<bool>({kResize, name, 0, size}, ErrorCode::kDiskFull);
}

Future<bool> DiskClient::allocate_file(const std::string& name, uint64_t size) {
  return submit_request<bool>({kAllocate, name, 0, size}, ErrorCode::kDiskFull);
}

Future<bool> DiskClient::allocate_range(const std::string& name, uint64_t offset, uint64_t size) {
  return submit_request<bool>({kAllocateRange, name, offset, size}, ErrorCode::kDiskFull);
}

Future<bool> DiskClient::deallocate_range(const std::string& name, uint64_t offset, uint64_t size) {
  return submit_request<bool>({kDeallocateRange, name, offset, size}, ErrorCode::kDiskFull);
}

Future<bool> DiskClient::write_in_group(const std::string& name, uint64_t offset, SharedBytes data) {
  return submit_request<bool>({kWriteGrouped, name, offset, data.size(), data}, {});
}

Future<bool> DiskClient::write_durably(const std::string& name, uint64_t offset, SharedBytes data) {
  return submit_request<bool>({kWriteDurable, name, offset, data.size(), data}, {});
}

Future<bool> DiskClient::sync_file(const std::string& name) {
  return submit_request<bool>({kSync, name}, {});
}

Future<bool> DiskClient::remove_file(const std::string& name) {
  return submit_request<bool>({kRemove, name}, ErrorCode::kNotFound);
}

SharedBytes DiskClient::gather_bytes(std::span<const ByteSpan> parts) {
  size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  const size_t padded_size = round_up(size, kDiskBlockSize);
  const std::shared_ptr<char> buffer = disk_.allocate_buffer(padded_size);
  char* destination = buffer.get();
  for (const ByteSpan part : parts) destination = std::copy(part.begin(), part.end(), destination);
  std::fill_n(destination, padded_size - size, '\0');
  return {buffer, {buffer.get(), padded_size}};
}

void DiskClient::terminate_process(const std::string& reason) const {
  runtime_.terminate_process(reason);
  __builtin_unreachable();
}

}  // namespace redoguard::storage
