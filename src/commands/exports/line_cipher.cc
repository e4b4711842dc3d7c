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

std::optional<std::string> decrypt_line(const std::optional<Cipher>& cipher, std::string line) {
  if (!line.starts_with(kEncryptedLinePrefix)) return line;
  if (!cipher) return std::nullopt;
  std::string plaintext;
  Bytes previous_seal;
  for (size_t offset = kEncryptedLinePrefix.size(); offset <= line.size();) {
    const size_t end = std::min(line.find(' ', offset), line.size());
    Bytes message;
    if (!absl::Base64Unescape({line.data() + offset, end - offset}, &message)) return std::nullopt;
    const std::optional<Bytes> piece =
        cipher->decrypt_message(message, make_piece_context(previous_seal, end == line.size()));
    if (!piece) return std::nullopt;
    plaintext += *piece;
    previous_seal = message.substr(0, sizeof(CipherSeal));
    offset = end + 1;
  }
  return plaintext;
}

Result<> decrypt_lines(const Cipher& cipher, std::istream& input, std::ostream& output) {
  uint64_t line_number = 1;
  for (std::string line; std::getline(input, line); ++line_number) {
    if (!line.starts_with(kEncryptedLinePrefix))
      return make_error(ErrorCode::kInvalidArgument, "line {} is not encrypted", line_number);
    const std::optional<std::string> plaintext = decrypt_line(cipher, std::move(line));
    if (!plaintext)
      return make_error(ErrorCode::kCorruption, "line {} is damaged, or was encrypted with another key",
                        line_number);
    output << *plaintext << '\n';
  }
  if (input.bad()) return make_error(ErrorCode::kIoError, "cannot read line {}", line_number);
  if (!output.flush()) return make_error(ErrorCode::kIoError, "cannot write the decrypted lines");
  return {};
}

}  // namespace redoguard
