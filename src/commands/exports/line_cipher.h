#pragma once

// The encryption of an export. Each line stays one line, so a file can be copied, compared and counted by
// lines. docs/formats.md has the format.

#include <istream>
#include <ostream>

#include "platform/config/config.h"
#include "platform/encryption/cipher.h"

namespace redoguard {

// nullopt without Config::export_key_file.
[[nodiscard]] Result<std::optional<Cipher>> load_export_cipher(const Config& config);

// Writes the encrypted form of its input to `output`. Each line must end with a newline.
class EncryptingLineBuffer final : public std::streambuf {
 public:
  EncryptingLineBuffer(Cipher cipher, std::ostream& output) : cipher_(std::move(cipher)), output_(output) {}

 private:
  std::streamsize xsputn(const char* data, std::streamsize size) override;
  int_type overflow(int_type character) override;
  int sync() override { return output_.flush() ? 0 : -1; }
  void write_piece(bool is_last);

  Cipher cipher_;
  std::ostream& output_;
  Bytes piece_;
  Bytes previous_seal_;  // Of the previous piece of the line.
};

// Returns a line that is not encrypted unchanged. nullopt if it is damaged, or needs another key.
[[nodiscard]] std::optional<std::string> decrypt_line(const std::optional<Cipher>& cipher, std::string line);
// Fails at the first such line.
[[nodiscard]] Result<> decrypt_lines(const Cipher& cipher, std::istream& input, std::ostream& output);

}  // namespace redoguard
