#include "cluster/writer/planning_run.h"

namespace redoguard {
namespace {

// A wait for the helper thread counts as one unit, so this allows over 3 s of those, or 20 ms of other work.
constexpr size_t kMaxWorkCount = size_t{1} << 16;
constexpr size_t kMaxCopyCount = 2048;

}  // namespace

PlanningRun::PlanningRun(WriterContext& writer, const WriterTransaction& transaction)
    : WriterRun(writer.loop, get_own_stream(writer.identity.instance), writer.stream_count),
      writer_(writer),
      generator_([this, program = transaction.task.program] {
        writer_.executor.prepare_plans(program.get_span(), get_context());
      }) {
  set_request_values(transaction.task.header.values);
}

bool PlanningRun::is_current(const std::pair<PageId, Scn>& version) const {
  const WriterPage* page = writer_.ownership.find_page(version.first);
  return page != nullptr && page->is_readable() && page->content->header.scn == version.second;
}

bool PlanningRun::run_slice() {
  // See ProgramExecutor::prepare_plans.
  if (!read_versions_.empty() && !is_current(read_versions_.front())) {
    record_missing_page(read_versions_.front().first);
    return false;
  }
  has_outdated_copy_ = has_outdated_copy_ ||
                       !std::ranges::all_of(read_versions_, std::bind_front(&PlanningRun::is_current, this));
  slice_work_count_ = 0;
  return generator_.advance_body() && work_count_ <= kMaxWorkCount &&
         copies_.size() + hints_.size() <= kMaxCopyCount;
}

void PlanningRun::count_work(size_t unit_count) {
  work_count_ += unit_count >= kInterruptionWorkCount ? 1 : unit_count;
  slice_work_count_ += unit_count;
  if (slice_work_count_ >= writer_.settings.slice_work_count) generator_.pause_body();
}

const Page* PlanningRun::read_page(PageId page_id) {
  if (const auto copy = copies_.find(page_id); copy != copies_.end()) return &copy->second;
  const WriterPage* page = writer_.ownership.find_page(page_id);
  if (page == nullptr || !page->is_readable()) {
    record_missing_page(page_id);
    return nullptr;
  }
  slice_work_count_ += kPageWorkCount;
  read_versions_.emplace_back(page_id, page->content->header.scn);
  return &copies_.emplace(page_id, *page->content).first->second;
}

const Page* PlanningRun::read_hint(PageId page_id) {
  const WriterPage* page = writer_.ownership.find_page(page_id);
  if (page == nullptr || !page->content || copies_.contains(page_id)) return read_page(page_id);
  return &hints_.try_emplace(page_id, *page->content).first->second;
}

// A read of copies from different times at worst reports corruption, but a write could make a tree invalid.
const Page* PlanningRun::open_page_for_write(PageId page_id) {
  is_incomplete_ |= has_outdated_copy_;
  return has_outdated_copy_ ? nullptr : read_page(page_id);
}

const Page* PlanningRun::format_page(PageId page_id) {
  is_incomplete_ |= has_outdated_copy_;
  return has_outdated_copy_ ? nullptr : &(copies_[page_id] = {});
}

void PlanningRun::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  const auto copy = copies_.find(page_id);
  REDOGUARD_CHECK(copy != copies_.end() && offset + bytes.size() <= kPageBodySize,
                  "page_id={} offset={} size={}", page_id, offset, bytes.size());
  std::memmove(copy->second.body + offset, bytes.data(), bytes.size());
}

std::optional<ByteSpan> PlanningRun::read_value(const ValueReference& /*reference*/) {
  is_incomplete_ = true;
  return std::nullopt;
}

bool PlanningRunner::run_slice() {
  WriterTransaction* transaction = context_.transactions.find_first(ExecutionState::kAwaitingPlans);
  if (transaction == nullptr) return false;
  if (!run_) run_ = std::make_unique<PlanningRun>(context_, *transaction);
  context_.extend_deadline(*transaction);
  if (run_->run_slice()) return true;
  // If the plans are still missing after a complete run, the executor does not cache them.
  if (!run_->is_incomplete()) transaction->remaining_planning_run_count = 0;
  context_.acquirer.request_pages(*transaction, *run_);
  run_.reset();
  return true;
}

}  // namespace redoguard
