#pragma once

#include <mutex>

#include "cluster/log/program_task.h"
#include "cluster/log/scn_clock.h"
#include "cluster/log/wakeup_signal.h"
#include "common/protocol/site_view.h"

namespace redoguard {

inline constexpr const char* kCancellationReason = "the transaction was cancelled";

// What the log allows its writer to do.
struct WriterControl {
  std::shared_ptr<const SiteView> view;  // Replaced only with the membership.
  // All changes of earlier memberships are at or below it. Valid unless there is a `block_reason`.
  Scn membership_scn;
  const char* block_reason = nullptr;      // Why no program may run.
  bool is_outage = false;                  // All programs are refused with that reason.
  const char* disk_full_reason = nullptr;  // Why programs that free no space are refused.
  uint64_t usable_disk_size = UINT64_MAX;  // On each site that commits wait for.
  bool returns_forwarded_programs = false;
  bool returns_own_programs = false;
  Scn accepted_scn;  // Storage has accepted the writer's records up to it.
  PlacementVersion placement_version;
  // Per own or adopted stream, the first part of the last transaction that an earlier writer left unfinished;
  // 0 if none.
  ScnVector abandoned_part_scns;

  // Why a program that has not run is refused at once; nullptr if it runs or waits.
  [[nodiscard]] const char* find_refusal(TaskKind kind) const {
    if (disk_full_reason != nullptr && kind == TaskKind::kWrite) return disk_full_reason;
    return is_outage || kind == TaskKind::kPointLookup ? block_reason : nullptr;
  }
  // Why a program that would write `needed_size` bytes to each site is refused.
  [[nodiscard]] std::optional<std::string> find_space_refusal(TaskKind kind, uint64_t needed_size) const {
    if (kind != TaskKind::kWrite || needed_size <= usable_disk_size) return std::nullopt;
    return fmt::format(
        "the transaction would fill the disk of the primary or of the synchronous standby: needed_size={} "
        "usable_size={}",
        needed_size, usable_disk_size);
  }
  friend bool operator==(const WriterControl&, const WriterControl&) = default;
};

struct WriterInput {
  WriterControl control;
  // A change of these four does not wake the writer.
  RedoOffset accepted_offset;     // Of the own stream.
  Scn protected_scn;              // Of the writer's stream.
  Scn published_scn;              // Of the applier.
  uint64_t max_records_size = 0;  // Programs start only while the sum over all records is below it.
  std::vector<ProgramTask> tasks;
  std::vector<TransactionId> cancellations;
};

// Records for one frame, with the results of all programs that ended meanwhile.
struct RecordBatch {
  // From this size on, a frame is never copied and gets no further records or values.
  static constexpr size_t kLargeSize = 512 * kKibibyte;

  Bytes frame = Bytes(sizeof(FrameHeader), 0);  // Room for the header, then the records.
  Scn last_scn;                                 // Of the last record; 0 without one.
  std::vector<ResultHeader> results;
  Bytes outputs;

  [[nodiscard]] bool is_large() const { return frame.size() + outputs.size() >= kLargeSize; }
};

// The results of point lookups.
struct ReadBatch {
  std::vector<ResultHeader> results;
  Bytes outputs;
};

struct WriterReport {
  uint64_t membership_id = 0;  // The writer makes no further record with the pages of an earlier one.
  bool has_lost_messages = false;
  uint64_t page_transfer_count = 0;
  uint64_t transfer_wait_count = 0;  // See PageOwnership.
  uint64_t cached_page_count = 0;
};

struct WriterOutput {
  std::vector<RecordBatch> batches;
  // At least the SCN of every record so far, and below that of every later one.
  Scn sealable_scn;
  std::vector<AccessSample> samples;
  WriterReport report;
};

// Connects the log loop and the writer loop of one incarnation. Each function is for one of the two.
class WriterChannel {
 public:
  WriterChannel(StreamIndex stream, Scn start_scn, WakeupSignal& log_signal, WakeupSignal& writer_signal)
      : clock_(start_scn), stream_(stream), log_signal_(log_signal), writer_signal_(writer_signal) {}

  [[nodiscard]] ScnClock& get_clock() { return clock_; }

  // Log: takes the tasks and cancellations out of `input`.
  void send_input(WriterInput& input);
  // Log. With `needs_new_scn`, sealable_scn is newly issued unless the writer has unpublished records.
  [[nodiscard]] WriterOutput take_output(bool needs_new_scn);
  [[nodiscard]] ReadBatch take_reads();

  // Writer: replaces the content of `input`.
  void take_input(WriterInput& input);
  // Writer. The stream stays below the result until the next publish_batch.
  [[nodiscard]] Scn issue_scn();
  // Writer: empties `batch`, which must hold the records of all SCNs that were issued and used.
  void publish_batch(RecordBatch& batch);
  // Writer: empties `batch`.
  void publish_reads(ReadBatch& batch);
  void publish_report(const WriterReport& report, std::vector<AccessSample> samples);

 private:
  ScnClock clock_;
  bool has_unpublished_scn_ = false;  // Only the writer uses it.
  StreamIndex stream_;
  WakeupSignal& log_signal_;
  WakeupSignal& writer_signal_;

  alignas(64) std::mutex input_mutex_;
  WriterInput input_;

  alignas(64) std::mutex output_mutex_;
  WriterOutput output_;
  ReadBatch reads_;
  std::optional<Scn> first_unpublished_scn_;
};

}  // namespace redoguard
