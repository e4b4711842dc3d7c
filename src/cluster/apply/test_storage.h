#pragma once

#include <map>
#include <set>

#include "cluster/apply/test_redo.h"
#include "cluster/storage/pages/page_handoff_log.h"
#include "cluster/storage/pages/recent_pages.h"
#include "common/base/check.h"
#include "common/protocol/version_messages.h"

namespace redoguard {

// For tests and the benchmark: the storage requests of the applier, served from memory. Aborts if a write
// breaks a rule of the data files.
class MemoryStorage {
 public:
  static constexpr uint64_t kRecentPagesSize = 4 * kMebibyte;

  MemoryStorage(EventLoop& redo_loop, EventLoop& page_loop, StreamIndex stream_count)
      : tails(stream_count),
        redo_server_(redo_loop, Service::kStorage),
        page_server_(page_loop, Service::kPageStorage) {
    checkpoint.starts.resize(stream_count);
    for (StreamIndex stream = 0; stream < stream_count; ++stream)
      streams_.push_back(std::make_shared<Bytes>());
    serve_request<GetStorageStatus>(redo_server_);
    serve_request<ReadFrames>(page_server_);
    serve_request<ReadCheckpoint>(redo_server_);
    serve_request<WriteCheckpoint>(redo_server_);
    serve_request<RecordPageMismatch>(redo_server_);
    serve_request<ReadPages>(page_server_);
    serve_request<WritePages>(page_server_);
    serve_request<WritePageLines>(page_server_);
    serve_request<RecordSkippedChanges>(page_server_);
    serve_request<OpenVersions>(page_server_);
    serve_request<WriteVersions>(page_server_);
    serve_request<ReadVersions>(page_server_);
    serve_request<RemoveVersions>(page_server_);
    serve_request<WriteRegistrations>(page_server_);
    serve_request<ReadRegistrations>(page_server_);
    serve_request<OpenHandoffLog>(page_server_);
    serve_request<ReadHandoffChanges>(page_server_);
    page_server_.handle_notification<AppendHandoffSegment>(
        [this](AppendHandoffSegment message, PeerId /*peer*/) {
          if (message.token != applier_token || fails_requests) return;
          handoff_scn = message.segment.scn;
          message.checksum ^= damages_handoff_segments ? 1 : 0;
          handoff_log.append_segment(message);
        });
    page_server_.handle_notification<InvalidateHandoffLog>(
        [this](InvalidateHandoffLog /*message*/, PeerId /*peer*/) { handoff_log.invalidate_log(); });
  }

  SharedBytes append_frame(StreamIndex stream, ByteSpan records, Scn last_scn, Epoch epoch, WallTime time) {
    SharedBytes frame = make_test_frame(stream, tails[stream], records, last_scn, epoch, time);
    get_unshared_stream(stream) += frame.get_span();
    return frame;
  }

  void truncate_streams(const std::vector<StreamPosition>& ends) {
    tails = ends;
    for (StreamIndex stream = 0; stream < ends.size(); ++stream) {
      get_unshared_stream(stream).resize(ends[stream].offset.value);
      if (checkpoint.starts[stream].offset > ends[stream].offset) checkpoint.starts[stream] = ends[stream];
    }
  }

  std::vector<StreamPosition> tails;
  FencingToken applier_token;
  Checkpoint checkpoint;
  std::optional<PageMismatch> mismatch;
  std::map<PageId, Page> pages;
  std::map<uint32_t, std::map<uint32_t, Page>> version_files;  // By file index and slot.
  std::map<uint32_t, Bytes> version_lists;                     // By file index.
  std::vector<StoredRegistration> registrations;
  // If false, page requests share no state with the others.
  bool checks_page_writes = true;
  std::atomic<uint64_t> written_size = 0;  // Of pages and of the lines that are copied against tearing.
  bool fails_requests = false;
  bool fails_page_writes = false;
  bool fails_skip_reports = false;
  std::vector<PageId> outdated_page_ids;  // Every read reports them.
  bool fails_page_reads = false;
  bool fails_bucket_reads = false;
  storage::PageHandoffLog handoff_log{kGibibyte};
  Scn handoff_scn;  // Of the last segment that was appended.
  bool damages_handoff_segments = false;
  uint64_t frame_read_count = 0;
  uint64_t checkpoint_read_count = 0;
  uint64_t page_read_count = 0;
  uint64_t page_read_request_count = 0;
  uint64_t received_page_size = 0;  // The payloads of all page writes.
  bool keeps_recent_pages = true;

  std::map<PageId, uint64_t> write_counts;
  std::set<PageId> rejected_page_ids;  // Of the writes that `fails_page_writes` rejected.
  // Pages whose last write had may_tear, with the checkpoint SCN at that time.
  std::map<PageId, Scn> tearable_writes;

 private:
  template <typename Request>
  void serve_request(RpcServer& server) {
    server.handle_request<Request>([this, &server](const Request& request, Responder<Request> responder) {
      if (fails_requests)
        return server.send_response(responder, make_error(ErrorCode::kIoError, "injected failure"));
      server.send_response(responder, execute_request(request));
    });
  }

  Bytes& get_unshared_stream(StreamIndex stream) {
    if (streams_[stream].use_count() > 1) streams_[stream] = std::make_shared<Bytes>(*streams_[stream]);
    return *streams_[stream];
  }

  Result<StorageStatus> execute_request(const GetStorageStatus& /*request*/) {
    StorageStatus status{.checkpoint = checkpoint};
    for (const StreamPosition& tail : tails) status.streams.push_back({.tail = tail});
    return status;
  }

  Result<FrameRange> execute_request(const ReadFrames& request) {
    ++frame_read_count;
    const std::shared_ptr<Bytes>& redo = streams_[request.stream];
    const ByteSpan frames = ByteSpan(*redo).substr(std::min(request.offset.value, redo->size()));
    ByteSpan remaining = frames;
    while (!remaining.empty() && frames.size() - remaining.size() < request.max_size) {
      if (load_unaligned<FrameHeader>(remaining.data()).offset.value != redo->size() - remaining.size()) {
        return make_error(ErrorCode::kInvalidArgument, "offset={} is no frame boundary", request.offset);
      }
      take_frame(remaining);
    }
    const SharedBytes stored(redo, frames.substr(0, frames.size() - remaining.size()));
    return FrameRange{tails[request.stream],
                      request.layout == FrameLayout::kStored ? stored : remove_frame_values(stored)};
  }

  Result<Checkpoint> execute_request(const ReadCheckpoint& /*request*/) {
    ++checkpoint_read_count;
    return checkpoint;
  }

  Result<EmptyResponse> execute_request(const WriteCheckpoint& request) {
    if (request.token != applier_token) return make_error(ErrorCode::kFenced, "token={}", request.token);
    REDOGUARD_CHECK(request.checkpoint.scn >= checkpoint.scn);
    REDOGUARD_CHECK(request.checkpoint.page_scn_limit >= checkpoint.page_scn_limit);
    checkpoint = request.checkpoint;
    return EmptyResponse{};
  }

  Result<std::vector<HandoffSegment>> execute_request(const OpenHandoffLog& request) {
    if (request.token != applier_token) return make_error(ErrorCode::kFenced, "token={}", request.token);
    return handoff_log.open_log(request.epoch, request.checkpoint_scn);
  }

  [[nodiscard]] Result<HandoffChanges> execute_request(const ReadHandoffChanges& request) const {
    if (fails_bucket_reads && request.bucket) return make_error(ErrorCode::kIoError, "injected failure");
    return handoff_log.read_changes(request);
  }

  Result<VersionList> execute_request(const OpenVersions& request) {
    return VersionList{SharedBytes(Bytes(version_lists[request.file_index]))};
  }

  Result<EmptyResponse> execute_request(const WriteVersions& request) {
    Bytes& list = version_lists[request.file_index];
    for (size_t index = 0; index < request.slots.size(); ++index) {
      const size_t offset = request.slots[index] * sizeof(VersionRange);
      list.resize(std::max(list.size(), offset + sizeof(VersionRange)));
      store_unaligned(&list[offset], request.ranges[index]);
      version_files[request.file_index][request.slots[index]] =
          load_unaligned<Page>(request.pages.data() + index * kPageSize);
    }
    return EmptyResponse{};
  }

  Result<VersionImages> execute_request(const ReadVersions& request) {
    Bytes images;
    for (const uint32_t slot : request.slots)
      images += get_object_bytes(version_files[request.file_index][slot]);
    return VersionImages{SharedBytes(std::move(images))};
  }

  Result<EmptyResponse> execute_request(const RemoveVersions& request) {
    version_files.erase(request.file_index);
    version_lists.erase(request.file_index);
    return EmptyResponse{};
  }

  Result<EmptyResponse> execute_request(const WriteRegistrations& request) {
    if (request.token != applier_token) return make_error(ErrorCode::kFenced, "token={}", request.token);
    registrations = request.registrations;
    return EmptyResponse{};
  }

  [[nodiscard]] Result<std::vector<StoredRegistration>> execute_request(
      const ReadRegistrations& /*request*/) const {
    return registrations;
  }

  // Requires that `image` differs from the stored page, if that is intact, only in `lines` and the header.
  void check_changed_lines(PageId page_id, ByteSpan image, const LineMask& lines) {
    Bytes restored(get_object_bytes(pages[page_id]));
    if (!validate_page(restored, kTestDatabaseId, page_id)) return;
    image.copy(restored.data(), sizeof(PageHeader));
    lines.visit_offsets([&](size_t offset) { image.copy(&restored[offset], LineMask::kLineSize, offset); });
    REDOGUARD_CHECK(restored == image, "page_id={}", page_id);
  }

  Result<PageImages> execute_request(const ReadPages& request) {
    if (fails_page_reads) return make_error(ErrorCode::kIoError, "injected failure");
    ++page_read_request_count;
    page_read_count += request.page_ids.size();
    Bytes images(request.page_ids.size() * kPageSize, '\0');
    for (size_t index = 0; index < request.page_ids.size(); ++index) {
      const auto page = pages.find(request.page_ids[index]);
      if (page != pages.end()) store_unaligned(&images[index * kPageSize], page->second);
    }
    PageImages response{SharedBytes(std::move(images)), request.page_ids, {}, {}, {outdated_page_ids}};
    if (keeps_recent_pages) recent_pages_.add_pages(response);
    return response;
  }

  Result<EmptyResponse> execute_request(const RecordPageMismatch& request) {
    mismatch = request.mismatch;
    return EmptyResponse{};
  }

  Result<EmptyResponse> execute_request(const RecordSkippedChanges& request) {
    if (request.token != applier_token) return make_error(ErrorCode::kFenced, "token={}", request.token);
    if (fails_skip_reports) return make_error(ErrorCode::kDiskFull, "injected failure");
    for (const SkippedChange& change : request.changes) pages[change.page_id].header.database_id = {1};
    return EmptyResponse{};
  }

  Result<EmptyResponse> execute_request(const WritePageLines& request) {
    received_page_size += request.write.pages.size();
    return recent_pages_.complete_pages(request).and_then(std::bind_front(&MemoryStorage::write_pages, this));
  }

  Result<EmptyResponse> execute_request(const WritePages& request) {
    received_page_size += request.pages.size();
    return write_pages(request);
  }

  Result<EmptyResponse> write_pages(const WritePages& request) {
    if (request.token != applier_token) return make_error(ErrorCode::kFenced, "token={}", request.token);
    if (fails_page_writes) {
      rejected_page_ids.insert(request.page_ids.begin(), request.page_ids.end());
      return make_error(ErrorCode::kDiskFull, "injected failure");
    }
    for (size_t index = 0; index < request.page_ids.size(); ++index) {
      const PageId page_id = request.page_ids[index];
      uint64_t size = kPageSize;
      if (!request.may_tear)
        request.changed_lines.at(index).visit_offsets(
            [&](size_t /*offset*/) { size += LineMask::kLineSize; });
      written_size += size;
      const ByteSpan image = request.pages.get_span().substr(index * kPageSize, kPageSize);
      if (checks_page_writes && !request.may_tear)
        check_changed_lines(page_id, image, request.changed_lines.at(index));
      pages[page_id] = load_unaligned<Page>(image.data());
      if (!checks_page_writes) continue;
      REDOGUARD_CHECK(validate_page(image, kTestDatabaseId, page_id));
      REDOGUARD_CHECK(pages[page_id].header.scn <= checkpoint.page_scn_limit);
      ++write_counts[page_id];
      tearable_writes.erase(page_id);
      if (request.may_tear) tearable_writes[page_id] = checkpoint.scn;
    }
    return EmptyResponse{};
  }

  std::vector<std::shared_ptr<Bytes>> streams_;
  storage::RecentPages recent_pages_{kRecentPagesSize};
  RpcServer redo_server_;
  RpcServer page_server_;
};

}  // namespace redoguard
