#include "testing/simulated_environment/simulated_disk.h"

#include "common/base/check.h"
#include "testing/simulated_environment/simulated_process.h"

namespace redoguard {

struct SimulatedDisk::Operation {
  uint64_t id;
  SimulatedLoop& loop;
  DiskRequest request;
  DiskCallback callback;
  std::shared_ptr<SimulatedFile> file;  // Bound at submission, like a file descriptor.
  std::set<uint64_t> concurrent_ids;    // For kSync: the operations that were pending at its submission.
  Result<DiskResponse> response;
};

void SimulatedDisk::submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) {
  auto operation = std::make_shared<Operation>(Operation{
      ++last_operation_id_, dynamic_cast<SimulatedLoop&>(loop), std::move(request), std::move(callback)});
  if (const auto found = files_.find(operation->request.file_name); found != files_.end()) {
    operation->file = found->second;
  }
  if (operation->request.operation == DiskOperation::kSync)
    operation->concurrent_ids = pending_operation_ids_;
  pending_operation_ids_.insert(operation->id);
  Duration delay = scheduler_.draw_duration(10us, scheduler_.draw_percent(2) ? 3ms : 150us);
  if (delayed_request_count_ != 0) {
    --delayed_request_count_;
    if (scheduler_.draw_percent(50)) delay += request_delay_;
  }
  scheduler_.schedule_after(delay, [this, operation] { start_operation(operation); });
}

void SimulatedDisk::set_hanging(bool is_hanging, std::string file_prefix) {
  is_hanging_ = is_hanging;
  hanging_file_prefix_ = std::move(file_prefix);
  for (const OperationPointer& operation : std::exchange(hanging_operations_, {})) {
    scheduler_.schedule_after(scheduler_.draw_duration(10us, 1ms),
                              [this, operation] { start_operation(operation); });
  }
}

uint64_t SimulatedDisk::get_used_size() const {
  uint64_t used_size = 0;
  for (const auto& [name, file] : files_) used_size += file->get_used_size();
  return used_size;
}

void SimulatedDisk::lose_unsynced_writes() {
  for (const auto& [name, file] : files_) file->lose_unsynced_writes(scheduler_);
}

SimulatedDisk::Image SimulatedDisk::copy_image() const {
  Image image;
  image.copy_time = scheduler_.get_time();
  for (const auto& [name, file] : files_) image.emplace(name, *file);
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  restorations_.push_back({image.copy_time, scheduler_.get_time()});
  files_.clear();
  for (const auto& [name, file] : image) files_.emplace(name, std::make_shared<SimulatedFile>(file));
}

void SimulatedDisk::flip_bit(const std::string& file_name, uint64_t offset) {
  SimulatedFile& file = *files_.at(file_name);
  const uint64_t block_offset = offset / kDiskBlockSize * kDiskBlockSize;
  Bytes block(kDiskBlockSize, '\0');
  file.read_range(block_offset, block);
  block[offset - block_offset] ^= 1;
  file.write_range(++last_operation_id_, block_offset, block);
  file.make_writes_durable([this](uint64_t write_id) { return write_id == last_operation_id_; });
}

void SimulatedDisk::start_operation(const OperationPointer& operation) {
  if (!operation->loop.get_process().is_alive()) return complete_operation(operation);
  if (is_hanging_ && operation->request.file_name.starts_with(hanging_file_prefix_))
    return hanging_operations_.push_back(operation);
  const bool is_failing = failure_percent_ != 0 && scheduler_.draw_percent(failure_percent_);
  if (!is_failing || scheduler_.draw_percent(50)) operation->response = execute_request(*operation);
  if (is_failing) {
    operation->response =
        make_error(ErrorCode::kIoError, "injected I/O error: file={}", operation->request.file_name);
  }
  scheduler_.schedule_after(scheduler_.draw_duration(20us, 300us) + extra_latency_,
                            [this, operation] { complete_operation(operation); });
}

void SimulatedDisk::complete_operation(const OperationPointer& operation) {
  pending_operation_ids_.erase(operation->id);
  if (!operation->loop.get_process().is_alive()) return;
  const DiskOperation type = operation->request.operation;
  if (operation->response && (type == DiskOperation::kWriteDurable || type == DiskOperation::kWriteGrouped)) {
    operation->file->make_writes_durable([&](uint64_t write_id) { return write_id == operation->id; });
  } else if (operation->response && type == DiskOperation::kSync) {
    operation->file->make_writes_durable([&](uint64_t write_id) {
      return write_id < operation->id && !operation->concurrent_ids.contains(write_id);
    });
  }
  operation->request.data = {};
  operation->loop.deliver_task([operation] { operation->callback(std::move(operation->response)); });
}

Result<DiskResponse> SimulatedDisk::execute_request(Operation& operation) {
  const DiskRequest& request = operation.request;
  DiskResponse response;
  const auto found = files_.find(request.file_name);
  switch (request.operation) {
    case DiskOperation::kListFiles:
      for (const auto& [name, file] : files_) response.files.push_back({name, file->get_size()});
      return response;
    case DiskOperation::kGetFreeSize:
      response.free_size = get_free_size();
      return response;
    case DiskOperation::kResize:
    case DiskOperation::kAllocate:
    case DiskOperation::kAllocateRange: {
      std::shared_ptr<SimulatedFile>& file = files_[request.file_name];
      if (!file) file = std::make_shared<SimulatedFile>();
      if (request.operation == DiskOperation::kResize) {
        file->resize_file(request.size);
      } else if (file->get_unreserved_size(request.offset, request.size) <= get_free_size()) {
        file->reserve_space(request.offset, request.size);
      } else {
        return make_error(ErrorCode::kDiskFull, "no space: file={} size={}", request.file_name, request.size);
      }
      return response;
    }
    case DiskOperation::kRemove:
      if (found == files_.end()) break;
      files_.erase(found);
      return response;
    default:
      if (operation.file) return execute_file_request(operation);
  }
  return make_error(ErrorCode::kNotFound, "no such file: file={}", request.file_name);
}

Result<DiskResponse> SimulatedDisk::execute_file_request(Operation& operation) {
  const DiskRequest& request = operation.request;
  SimulatedFile& file = *operation.file;
  if (request.operation == DiskOperation::kSync) return DiskResponse{};
  if (request.operation == DiskOperation::kListDataRanges) {
    return DiskResponse{.ranges = file.list_data_ranges(request.offset, request.size)};
  }
  if (request.operation == DiskOperation::kDeallocateRange) {
    file.deallocate_range(request.offset, request.size);
    return DiskResponse{};
  }
  const uint64_t size = request.operation == DiskOperation::kRead ? request.size : request.data.size();
  REDOGUARD_CHECK(
      (request.offset | size | reinterpret_cast<uintptr_t>(request.data.data())) % kDiskBlockSize == 0,
      "unaligned request: file={} offset={} size={}", request.file_name, request.offset, size);
  if (request.operation == DiskOperation::kRead) {
    const std::shared_ptr<char> buffer = allocate_buffer(size);
    std::memset(buffer.get(), 0, size);
    file.read_range(request.offset, {buffer.get(), size});
    return DiskResponse{SharedBytes(buffer, {buffer.get(), size})};
  }
  REDOGUARD_CHECK(request.offset + size <= file.get_size(), "write past the end: file={} offset={} size={}",
                  request.file_name, request.offset, size);
  if (request.operation == DiskOperation::kWrite && lost_write_prefix_ &&
      request.file_name.starts_with(*lost_write_prefix_)) {
    stop_losing_writes();
    has_lost_write_ = true;
    return DiskResponse{};
  }
  const uint64_t unreserved_size = file.get_unreserved_size(request.offset, size);
  if (unreserved_size != 0 && unreserved_size > get_free_size()) {
    return make_error(ErrorCode::kDiskFull, "no space: file={} size={}", request.file_name, size);
  }
  file.write_range(operation.id, request.offset, request.data.get_span());
  if (write_observer_) write_observer_(request.data.get_span());
  return DiskResponse{};
}

}  // namespace redoguard
