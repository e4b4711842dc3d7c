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

// At most 64 KiB of a line's plaintext. The encrypted and the plain form of a line have the same pieces.
struct LinePiece {
  std::string stored_text;
  std::optional<std::string> plaintext;  // Empty if the piece is damaged, or needs another key.
  bool is_encrypted = false;
  bool is_last = false;
  bool has_newline = false;
};

// Reads lines in pieces, because the line of one transaction can have several GiB.
class LinePieceReader {
 public:
  LinePieceReader(std::istream& input, std::optional<Cipher> cipher)
      : input_(input), cipher_(std::move(cipher)) {}

  // Empty after the last line.
  [[nodiscard]] std::optional<LinePiece> read_piece();

 private:
  void decrypt_piece(LinePiece& piece);

  std::istream& input_;
  std::optional<Cipher> cipher_;
  bool is_line_start_ = true;
  bool is_line_encrypted_ = false;
  Bytes previous_seal_;
};

// Fails at the first piece that is not encrypted, is damaged, or needs another key.
[[nodiscard]] Result<> decrypt_lines(const Cipher& cipher, std::istream& input, std::ostream& output);

}  // namespace redoguard
