#include "cluster/apply/version_store.h"

namespace redoguard {

VersionStore::VersionStore(EventLoop& loop, const ShardContext& context, uint32_t worker_index)
    : context_(context),
      file_index_(worker_index),
      capacity_(std::min<uint64_t>(
          context.settings.version_store_size / context.settings.worker_count / kPageSize, UINT32_MAX)),
      storage_(loop, context.get_page_storage_address()) {
  storage_.send_request(OpenVersions{context.token, file_index_, context.settings.worker_count},
                        context.settings.storage_timeout, [this, &loop](const Result<VersionList>& list) {
                          // Indexing a version takes about as long as copying this many times its range.
                          constexpr uint64_t kIndexCostFactor = 16;
                          if (list) {
                            loop.announce_bulk_work(kIndexCostFactor * list->ranges.size());
                            inherit_versions(list->ranges.get_span());
                          }
                          is_open_ = true;
                          for (auto& [key, callback] : std::exchange(deferred_reads_, {}))
                            read_version(key, std::move(callback));
                          send_reads();
                        });
}

void VersionStore::inherit_versions(ByteSpan ranges) {
  for (; ranges.size() >= sizeof(VersionRange); ranges.remove_prefix(sizeof(VersionRange)), ++slot_count_) {
    const auto range = load_unaligned<VersionRange>(ranges.data());
    // A cut may have voided a change of an earlier epoch, and may yet void one after recovery_end_scn.
    const bool is_inherited =
        range.next_change_scn > context_.epoch_start_scn &&
        range.next_change_scn <= context_.recovery_end_scn &&
        versions_.try_emplace({range.page_id, range.scn}, Location{range.next_change_scn, slot_count_})
            .second;
    if (!is_inherited) free_slots_.insert(slot_count_);
  }
}

const VersionStore::Index::value_type* VersionStore::find_version(const PageAsOf& key) const {
  const auto next = versions_.upper_bound(key);
  if (next == versions_.begin()) return nullptr;
  const Index::value_type& entry = *std::prev(next);
  return entry.first.page_id == key.page_id && key.scn < entry.second.next_change_scn ? &entry : nullptr;
}

uint32_t VersionStore::allocate_slot() {
  return free_slots_.empty() ? slot_count_++ : free_slots_.extract(free_slots_.begin()).value();
}

void VersionStore::write_versions(const PageQuery& query, std::function<void(const Result<>&)> callback) {
  WriteVersions request{context_.token, file_index_};
  Index written;
  for (size_t index = 0; index < query.requests.size(); ++index) {
    const VersionDescription& description = query.descriptions[index];
    const PageAsOf version{query.requests[index].page_id, query.pages[index].header.scn};
    if (description.error || description.next_change_scn == Scn{} || version.scn == Scn{} ||
        written.contains(version))
      continue;
    Page& page = query.pages[request.slots.size()] = query.pages[index];
    seal_page(page, context_.database_id, version.page_id);
    written[version] = {description.next_change_scn, request.slots.emplace_back(allocate_slot())};
    request.ranges.push_back({version.page_id, version.scn, description.next_change_scn});
  }
  if (written.empty()) return callback({});
  request.pages = share_pages(query.pages, request.slots.size());
  storage_.send_request(request, context_.settings.storage_timeout,
                        [this, written = std::move(written),
                         callback = std::move(callback)](const Result<EmptyResponse>& response) {
                          if (response) {
                            versions_.insert(written.begin(), written.end());
                            return callback({});
                          }
                          for (const auto& [version, location] : written) free_slots_.insert(location.slot);
                          callback(tl::unexpected(response.error()));
                        });
}

void VersionStore::retain_versions(const std::vector<Scn>& snapshot_scns) {
  absl::erase_if(versions_, [&](const Index::value_type& entry) {
    const auto snapshot = std::ranges::lower_bound(snapshot_scns, entry.first.scn);
    if (snapshot != snapshot_scns.end() && *snapshot < entry.second.next_change_scn) return false;
    if (!snapshot_scns.empty()) free_slots_.insert(entry.second.slot);
    return true;
  });
  if (!versions_.empty() || std::exchange(slot_count_, 0) == 0) return;
  free_slots_.clear();
  // After a failure the file stays until the next removal, and its slots are used again.
  storage_.send_request(RemoveVersions{context_.token, file_index_}, context_.settings.storage_timeout,
                        [](const Result<EmptyResponse>& /*response*/) {});
}

void VersionStore::read_version(const PageAsOf& key, ReadCallback callback) {
  if (!is_open_) {
    deferred_reads_.emplace_back(key, std::move(callback));
    return;
  }
  const Index::value_type* entry = find_version(key);
  if (entry == nullptr) return callback(nullptr, {});
  unsent_reads_.push_back({entry->first, entry->second, std::move(callback)});
  if (unsent_reads_.size() >= context_.settings.io_page_count) send_reads();
}

void VersionStore::send_reads() {
  if (unsent_reads_.empty()) return;
  ReadVersions request{context_.token, file_index_};
  for (const PendingRead& read : unsent_reads_) request.slots.push_back(read.location.slot);
  auto handle_response = [this,
                          reads = std::exchange(unsent_reads_, {})](const Result<VersionImages>& images) {
    const bool is_complete = images && images->pages.size() == reads.size() * kPageSize;
    for (size_t index = 0; index < reads.size(); ++index) {
      const auto& [version, location, callback] = reads[index];
      const char* image = is_complete ? images->pages.data() + index * kPageSize : nullptr;
      const bool is_valid = is_complete && load_unaligned<PageHeader>(image).scn == version.scn &&
                            validate_page({image, kPageSize}, context_.database_id, version.page_id);
      callback(is_valid ? image : nullptr, location.next_change_scn);
    }
  };
  storage_.send_request(request, context_.settings.storage_timeout, std::move(handle_response));
}

}  // namespace redoguard
