#pragma once

// Redo as JSON Lines, one transaction per line. docs/formats.md describes the fields.

#include <filesystem>
#include <ostream>

#include "commands/changes/redo_dump.h"
#include "platform/encryption/cipher.h"

namespace redoguard {

// Redo of one stream that may have held dropped transactions and cannot be read.
struct MissingRedo {
  StreamIndex stream = 0;
  // Only the SCNs and times of the two positions are meaningful.
  StreamPosition start;  // Exclusive. Its time is 0 if it is unknown.
  StreamPosition end;
  bool is_damaged = false;  // Otherwise it was recycled.
};

struct DroppedTail {
  uint64_t transaction_count = 0;
  uint64_t lost_value_count = 0;  // Large values of those transactions that the site could not read.
  std::vector<MissingRedo> missing_redo;
  bool has_rows_file = false;
  bool is_already_exported = false;

  // One line for each range.
  [[nodiscard]] std::string describe_missing_redo() const;
};

struct ExportMode {
  bool is_dry_run = false;
  bool is_repeated = false;  // An existing file that lists every transaction is accepted and left unchanged.
  std::optional<Cipher> cipher;  // For the files that have row data.
};

// Writes to `file`, atomically and durably, the readable transactions of `site` that `limit` voids or that
// follow its ends; without a limit, all. Writes nothing if there are none. Describes any missing redo in
// `file`.missing. Fails with kConflict if `file` has other content, and with kUnavailable if the site record
// does not have `record_revision` throughout. With `is_limit_adopted`, omits the redo after the ends.
// `other_sites` are asked for table definitions that `site` lacks. If a row still cannot be decoded, or only
// an unreachable site may have a value, it fails and writes `file`.incomplete. If the data files may hold
// effects of missing redo, or a value that it lacks, it writes their changed rows to `file`.rows. A dry run
// fails in the same cases, and leaves no file.
[[nodiscard]] Result<DroppedTail> export_dropped_tail(
    BlockingClient& client, const std::string& site, uint64_t record_revision,
    const std::optional<EpochCut>& limit, const std::filesystem::path& file, bool is_limit_adopted = false,
    const std::vector<SiteTopology>& other_sites = {}, const ExportMode& mode = {});

// Writes to `file`, atomically and durably, the transactions that `cut`, which `site` has adopted, keeps
// above the SCN up to which it keeps all. The file may be empty. Fails with kNotFound if that redo was
// recycled, and with kUnavailable if the site record does not have `record_revision` throughout.
[[nodiscard]] Result<> export_kept_transactions(BlockingClient& client, const std::string& site,
                                                uint64_t record_revision, const EpochCut& cut,
                                                const std::filesystem::path& file,
                                                const std::optional<Cipher>& cipher = {});

}  // namespace redoguard
