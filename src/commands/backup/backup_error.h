#pragma once

#include <stdexcept>

#include "common/base/result.h"

namespace redoguard::backup {

// Ends the command.
class BackupError : public std::runtime_error {
 public:
  explicit BackupError(const Error& error) : std::runtime_error(error.message), code_(error.code) {}
  template <typename... Arguments>
  BackupError(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : BackupError(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)}) {}

  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// A failure of a site or of the network, after which another attempt can succeed.
class SiteError : public BackupError {
 public:
  using BackupError::BackupError;
};

// A data file is missing, or lacks an intact block that the caller needs.
class FileDamageError : public BackupError {
 public:
  FileDamageError(const BackupError& cause, uint64_t file_number)
      : BackupError(cause), file_number_(file_number) {}

  [[nodiscard]] uint64_t get_file_number() const { return file_number_; }

 private:
  uint64_t file_number_;
};

template <typename Exception = BackupError, typename T>
T get_value(Result<T> result) {
  if (!result) throw Exception(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace redoguard::backup
