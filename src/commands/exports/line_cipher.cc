#include "commands/exports/line_cipher.h"

#include <absl/strings/escaping.h>

namespace redoguard {
namespace {

constexpr std::string_view kEncryptedLinePrefix = "encrypted ";
constexpr size_t kMaxPieceSize = 64 * kKibibyte;

// So the pieces of a line can be neither exchanged nor omitted.
Bytes make_piece_context(ByteSpan previous_seal, bool is_last) {
  return Bytes(is_last ? "export end " : "export piece ").append(previous_seal);
}

}  // namespace

Result<std::optional<Cipher>> load_export_cipher(const Config& config) {
  if (config.export_key_file.empty()) return std::nullopt;
  return Cipher::load_key(config.export_key_file).map([](Cipher cipher) {
    return std::optional(std::move(cipher));
  });
}

std::streamsize EncryptingLineBuffer::xsputn(const char* data, std::streamsize size) {
  for (ByteSpan text(data, static_cast<size_t>(size)); !text.empty();) {
    const ByteSpan part = text.substr(0, kMaxPieceSize - piece_.size());
    const size_t line_end = part.find('\n');
    const bool is_last = line_end != ByteSpan::npos;
    piece_.append(part.substr(0, line_end));
    text.remove_prefix(is_last ? line_end + 1 : part.size());
    if (is_last || piece_.size() == kMaxPieceSize) write_piece(is_last);
  }
  return output_ ? size : 0;
}

EncryptingLineBuffer::int_type EncryptingLineBuffer::overflow(int_type character) {
  if (traits_type::eq_int_type(character, traits_type::eof())) return traits_type::not_eof(character);
  const char byte = traits_type::to_char_type(character);
  return xsputn(&byte, 1) == 1 ? character : traits_type::eof();
}

void EncryptingLineBuffer::write_piece(bool is_last) {
  const Bytes message = cipher_.encrypt_message(piece_, make_piece_context(previous_seal_, is_last));
  output_ << (previous_seal_.empty() ? kEncryptedLinePrefix : "") << absl::Base64Escape(message)
          << (is_last ? '\n' : ' ');
  previous_seal_ = message.substr(0, is_last ? 0 : sizeof(CipherSeal));
  piece_.clear();
}

std::optional<LinePiece> LinePieceReader::read_piece() {
  const bool is_first = is_line_start_;
  if (is_first && input_.peek() == std::istream::traits_type::eof()) return std::nullopt;
  if (is_first) is_line_encrypted_ = false;
  LinePiece piece;
  std::string& text = piece.stored_text;
  // Base64 and the seal less than double the size.
  for (char character = 0; text.size() < (is_line_encrypted_ ? 2 : 1) * kMaxPieceSize;) {
    piece.is_last = !input_.get(character) || character == '\n';
    piece.has_newline = piece.is_last && input_.good();
    if (piece.is_last || (is_line_encrypted_ && character == ' ')) break;
    text.push_back(character);
    if (is_first && !is_line_encrypted_ && text == kEncryptedLinePrefix) {
      is_line_encrypted_ = true;
      previous_seal_.clear();
      text.clear();
    }
  }
  is_line_start_ = piece.is_last;
  piece.is_encrypted = is_line_encrypted_;
  decrypt_piece(piece);
  return piece;
}

void LinePieceReader::decrypt_piece(LinePiece& piece) {
  if (!piece.is_encrypted) {
    piece.plaintext = piece.stored_text;
  } else if (Bytes message; cipher_ && absl::Base64Unescape(piece.stored_text, &message)) {
    piece.plaintext = cipher_->decrypt_message(message, make_piece_context(previous_seal_, piece.is_last));
    previous_seal_ = message.substr(0, sizeof(CipherSeal));
  }
}

Result<> decrypt_lines(const Cipher& cipher, std::istream& input, std::ostream& output) {
  uint64_t line_number = 1;
  LinePieceReader reader(input, cipher);
  while (const std::optional<LinePiece> piece = reader.read_piece()) {
    if (!piece->is_encrypted)
      return make_error(ErrorCode::kInvalidArgument, "line {} is not encrypted", line_number);
    if (!piece->plaintext)
      return make_error(ErrorCode::kCorruption, "line {} is damaged, or was encrypted with another key",
                        line_number);
    output << *piece->plaintext << (piece->is_last ? "\n" : "");
    if (piece->is_last) ++line_number;
  }
  if (input.bad()) return make_error(ErrorCode::kIoError, "cannot read line {}", line_number);
  if (!output.flush()) return make_error(ErrorCode::kIoError, "cannot write the decrypted lines");
  return {};
}

}  // namespace redoguard
