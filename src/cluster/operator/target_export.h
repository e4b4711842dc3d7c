#pragma once

// The step of a seed or rejoin that saves what the command erases.

#include "cluster/control/export_rules.h"
#include "cluster/operator/site_copy.h"

namespace redoguard {

// The export that this command has yet to make. The file of an earlier command may be gone, so a recorded
// export counts only once the site may be removing its transactions.
[[nodiscard]] std::optional<ExportPlan> find_due_export(const SiteCopy& copy, ErasureScope scope);
// Sets `copy.exported_epoch_id`, also if the operator has waived the export.
Task<Result<ExportReport>> export_from_target(SiteCopy& copy, const ExportPlan& plan);
// Fetches the file of the target's automatic export, if there is one.
[[nodiscard]] Result<> download_from_target(SiteCopy& copy);
// Fails with kUnavailable until the target's storage has exported what its own forced promotions voided. With
// `limit`, only redo after its ends counts.
Task<Result<>> check_void_export(const SiteCopy& copy, const EpochCut* limit = nullptr);
// Whether a seed has yet to call compare_with_source for the source's present storage process.
[[nodiscard]] bool is_comparison_due(const SiteCopy& copy);
// Sets `copy.lost_commit`.
[[nodiscard]] Result<> compare_with_source(SiteCopy& copy);

}  // namespace redoguard
