#include "cluster/storage/mismatch_record.h"

namespace redoguard::storage {
namespace {

constexpr size_t kMaxMessageSize = kKibibyte;

}  // namespace

MismatchRecord::MismatchRecord(SiteStore& store)
    : store_(store), file_(store.get_redo_context().disk, "page-mismatch", 2 * kMaxMessageSize, [this] {
        return encode_value(mismatch_);
      }) {}

Task<> MismatchRecord::load_mismatch() {
  const Bytes body = co_await file_.load_body();
  mismatch_ = decode_value<std::optional<PageMismatch>>(body).value();
  remove_outdated_mismatch();
}

Task<Result<EmptyResponse>> MismatchRecord::execute_request(RecordPageMismatch request) {
  if (request.token == FencingToken{} || request.token != store_.get_redo_context().view.applier.token)
    co_return make_error(ErrorCode::kFenced, "the token is not the applier's");
  if (const size_t size = request.mismatch.message.size(); size > kMaxMessageSize)
    co_return make_error(ErrorCode::kLimitExceeded, "message_size={} exceeds {}", size, kMaxMessageSize);
  mismatch_ = std::move(request.mismatch);
  file_.schedule_write();
  co_await file_.wait_until_durable();
  co_return EmptyResponse{};
}

void MismatchRecord::remove_outdated_mismatch() {
  if (!mismatch_) return;
  const StorageStatus status = store_.get_status();
  if (status.view.record.role != SiteRole::kEmpty && status.checkpoint.scn < mismatch_->record_scn) return;
  mismatch_.reset();
  file_.schedule_write();
}

void MismatchRecord::add_status(StorageStatus& status) const {
  if (!mismatch_) return;
  status.has_newer_page = mismatch_->has_newer_page;
  status.damage = mismatch_->message;
}

}  // namespace redoguard::storage
