#include "commands/exports/export_directory.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cluster/control/epoch_history.h"
#include "cluster/operator/rejoin_messages.h"
#include "commands/exports/export_epoch.h"
#include "commands/exports/export_file.h"
#include "commands/exports/redo_export.h"
#include "commands/exports/transaction_export.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr std::streamsize kChunkSize = 256 * kKibibyte;

Result<ExportChunk> read_chunk(const std::filesystem::path& directory, const ReadExportFile& request) {
  const std::filesystem::path file = directory / std::filesystem::path(request.file_name).filename();
  std::ifstream input(file, std::ios::binary);
  Bytes content(kChunkSize, '\0');
  input.seekg(static_cast<std::streamoff>(request.offset)).read(content.data(), kChunkSize);
  if (input.bad() || (input.fail() && !input.eof())) {
    const int error_number = errno;
    return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                      "cannot read file={}: {}", file.string(), std::system_category().message(error_number));
  }
  content.resize(input.gcount());
  return ExportChunk{std::move(content)};
}

}  // namespace

ExportDirectory::ExportDirectory(const SiteConfig& site, RpcServer& server)
    : site_(site.name), directory_(site.storage.data_directory / "exports") {
  server.handle_request<ReadExportFile>([this, &server](const ReadExportFile& request, auto responder) {
    server.send_response(responder, read_chunk(directory_, request));
  });
}

void ExportDirectory::stop_exports() {
  const std::lock_guard lock(export_mutex_);
  is_stopped_ = true;
}

Result<> ExportDirectory::prepare_directory() const {
  if (Result<> result = create_private_directory(directory_); !result) return result;
  ExportFile::remove_temporary_files(directory_);
  // Otherwise a power loss could remove the new directory together with a synchronized export.
  return sync_path(directory_.parent_path());
}

Result<> ExportDirectory::write_kept_file(const Config& config, const ExportRequest& request) const {
  const std::filesystem::path file = directory_ / make_kept_file_name(site_, request.new_epoch);
  std::error_code error;
  if (!request.is_limit_adopted || !has_partly_kept_range(*request.limit) ||
      std::filesystem::exists(file, error))
    return {};
  const Result<std::optional<Cipher>> cipher = load_export_cipher(config);
  if (!cipher) return tl::unexpected(cipher.error());
  Result<> result = BlockingClient::create_client(config).and_then([&](const auto& client) {
    return export_kept_transactions(*client, site_, request.record_revision, *request.limit, file, *cipher);
  });
  if (result || result.error().code != ErrorCode::kNotFound) return result;
  // Repeating cannot help, and the site would recycle no redo meanwhile.
  spdlog::warn("cannot write file={}: {}", file.string(), result.error().message);
  return {};
}

Result<ExportReport> ExportDirectory::write_export(const Config& config, const ExportRequest& request) {
  const std::lock_guard lock(export_mutex_);
  if (is_stopped_) return make_error(ErrorCode::kUnavailable, "the storage of site {} is stopping", site_);
  const ExportOptions options{site_, directory_ / make_export_file_name(site_, request.new_epoch)};
  const Result<> preparation = prepare_directory().and_then(
      [&] { return claim_export_epoch(directory_, request.new_epoch, request.new_epoch_id); });
  // After a restart, a part of the redo of a finished export may have been recycled. The operator's empty
  // file also counts if the directory is not writable.
  if (std::error_code error; request.is_limit_adopted && std::filesystem::exists(options.file, error) &&
                             (preparation || std::filesystem::is_empty(options.file, error)))
    return ExportReport{.file = options.file};
  Result<ExportReport> report =
      preparation.and_then([&] { return write_kept_file(config, request); }).and_then([&] {
        return export_transactions(config, options, request);
      });
  if (report) spdlog::warn("automatic export: {}", report->summary);
  return report;
}

}  // namespace redoguard
