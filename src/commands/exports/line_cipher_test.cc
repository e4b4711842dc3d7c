#include "commands/exports/line_cipher.h"

#include <gtest/gtest.h>

#include <sstream>

#include "commands/exports/export_file.h"

namespace redoguard {
namespace {

Cipher make_export_cipher(char key_character = 'k') { return Cipher(std::string(32, key_character)); }

std::string encrypt_export_text(const std::string& text) {
  std::ostringstream output;
  EncryptingLineBuffer buffer(make_export_cipher(), output);
  std::ostream(&buffer).write(text.data(), std::ssize(text) - 1).put(text.back());
  return output.str();
}

Result<std::string> decrypt_export_text(const std::string& text,
                                        const Cipher& cipher = make_export_cipher()) {
  std::istringstream input(text);
  std::ostringstream output;
  return decrypt_lines(cipher, input, output).map([&] { return output.str(); });
}

TEST(LineCipherTest, KeepsLinesOfEverySize) {
  for (const size_t size : {0UL, 1UL, 65'535UL, 65'536UL, 65'537UL, 200'000UL}) {
    const std::string text = "4111111111111111\n" + std::string(size, 'x') + "\nlast\n";
    const std::string encrypted = encrypt_export_text(text);
    EXPECT_EQ(std::ranges::count(encrypted, '\n'), 3);
    EXPECT_EQ(encrypted.find("4111111111111111"), std::string::npos);
    EXPECT_EQ(decrypt_export_text(encrypted), text) << size;
  }
}

TEST(LineCipherTest, RefusesAnotherKeyAndAShortenedLine) {
  const std::string encrypted = encrypt_export_text(std::string(200'000, 'x') + "\n");
  EXPECT_FALSE(decrypt_export_text(encrypted, make_export_cipher('o')));
  EXPECT_FALSE(decrypt_export_text(encrypted.substr(0, encrypted.rfind(' '))));
  const size_t first_end = encrypted.find(' ', 20);
  EXPECT_FALSE(decrypt_export_text("encrypted" + encrypted.substr(first_end)));
  EXPECT_FALSE(decrypt_export_text("{}\n"));
}

TEST(LineCipherTest, ReadsEqualBoundedPiecesOfPlainAndEncryptedLines) {
  const auto read_pieces = [](const std::string& text) {
    std::istringstream input(text);
    LinePieceReader reader(input, make_export_cipher());
    std::vector<std::pair<std::string, bool>> pieces;
    while (const std::optional<LinePiece> piece = reader.read_piece()) {
      EXPECT_LE(piece->plaintext.value().size(), 64 * kKibibyte);
      pieces.emplace_back(*piece->plaintext, piece->has_newline);
    }
    return pieces;
  };
  for (const size_t size : {0UL, 65'535UL, 65'536UL, 200'000UL}) {
    const std::string text = std::string(size, ' ') + "\nlast\n";
    EXPECT_EQ(read_pieces(text).size(), size / 65'536 + 2);
    EXPECT_TRUE(read_pieces(text) == read_pieces(encrypt_export_text(text))) << size;
  }
}

TEST(LineCipherTest, ExportReplacesOnlyAFileWithTheSamePlaintext) {
  const std::filesystem::path file = testing::TempDir() + fmt::format("encrypted-export-{}", getpid());
  const auto publish_text = [&](std::string_view text, const std::optional<Cipher>& cipher) {
    ExportFile export_file(file, false, cipher);
    return export_file.open_file().and_then([&] {
      export_file.get_stream() << text;
      return export_file.publish_file();
    });
  };
  EXPECT_TRUE(publish_text("first\n", make_export_cipher()));
  EXPECT_TRUE(publish_text("first\n", make_export_cipher()));
  EXPECT_FALSE(publish_text("other\n", make_export_cipher()));
  EXPECT_FALSE(publish_text("first\nsecond\n", make_export_cipher()));
  EXPECT_FALSE(publish_text("first\n", make_export_cipher('o')));
  EXPECT_FALSE(publish_text("first\n", std::nullopt));
  std::ifstream input(file);
  EXPECT_EQ(decrypt_export_text({std::istreambuf_iterator<char>(input), {}}), "first\n");
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace redoguard
