// The COPY TO half of copy.h.

#include "query/sql/executor/copy.h"
#include "query/sql/planner/plan_body.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// These escape or quote a leading byte order mark, which COPY FROM would drop from the first field.
void append_text_field(const CopyOptions& options, std::string_view text, Bytes& output) {
  constexpr std::string_view kControlLetters = "btnvfr";  // For the bytes from '\b' to '\r'.
  if (text.starts_with(kByteOrderMark)) output.push_back('\\');
  size_t copied_size = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    const bool is_control = byte >= '\b' && byte <= '\r';
    if (!is_control && byte != '\\' && byte != options.delimiter) continue;
    output.append(text.substr(copied_size, offset - copied_size)).push_back('\\');
    output.push_back(is_control ? kControlLetters[byte - '\b'] : byte);
    copied_size = offset + 1;
  }
  output.append(text.substr(copied_size));
}

void append_csv_field(const Plan& plan, std::string_view text, bool forces_quote, Bytes& output) {
  const CopyOptions& options = plan.body->copy;
  const std::array special_bytes{options.delimiter, options.quote, '\n', '\r'};
  const bool is_end_marker = plan.columns.size() == 1 && text == "\\.";
  if (!forces_quote && !is_end_marker && !text.starts_with(kByteOrderMark) && text != options.null_text &&
      text.find_first_of(special_bytes.data(), 0, special_bytes.size()) == std::string_view::npos) {
    output.append(text);
    return;
  }
  output.push_back(options.quote);
  for (const char byte : text) {
    if (byte == options.quote || byte == options.escape) output.push_back(options.escape);
    output.push_back(byte);
  }
  output.push_back(options.quote);
}

void append_field(const Plan& plan, std::string_view text, bool forces_quote, Bytes& output) {
  if (plan.body->copy.is_csv) {
    append_csv_field(plan, text, forces_quote, output);
  } else {
    append_text_field(plan.body->copy, text, output);
  }
}

// False if append_field would append `text` unchanged.
bool may_need_escaping(const CopyOptions& options, std::string_view text) {
  if (text.starts_with(kByteOrderMark) || text == options.null_text) return true;
  const auto is_special = [delimiter = options.delimiter,
                           quote = options.is_csv ? options.quote : '\\'](char byte) {
    return static_cast<uint8_t>(static_cast<uint8_t>(byte) <= '\r') | static_cast<uint8_t>(byte == '\\') |
           static_cast<uint8_t>(byte == delimiter) | static_cast<uint8_t>(byte == quote);
  };
  // The compiler vectorizes a loop without branches over a whole block.
  constexpr size_t kBlockSize = 128;
  uint8_t matches = 0;
  for (; text.size() >= kBlockSize && matches == 0; text.remove_prefix(kBlockSize)) {
    for (size_t index = 0; index < kBlockSize; ++index) matches |= is_special(text[index]);
  }
  return matches != 0 || std::ranges::any_of(text, is_special);
}

}  // namespace

bool is_binary_copy(const Plan& plan) { return plan.body->copy.is_binary; }

void append_copy_header(const Plan& plan, Bytes& output) {
  if (plan.body->copy.header == CopyHeader::kNone) return;
  for (size_t index = 0; index < plan.columns.size(); ++index) {
    if (index > 0) output.push_back(plan.body->copy.delimiter);
    append_field(plan, plan.columns[index].name, false, output);
  }
  output.push_back('\n');
}

void append_copy_field(const Plan& plan, size_t column_index, Value value, TimeZone time_zone,
                       Bytes& output) {
  const CopyOptions& options = plan.body->copy;
  if (column_index > 0) output.push_back(options.delimiter);
  if (value.is_null()) {
    output.append(options.null_text);
    return add_current_cost(options.null_text.size());
  }
  const size_t offset = output.size();
  append_wire_value(plan.columns[column_index].type.id, WireFormat::kText, value, time_zone, output);
  const bool forces_quote = options.force_quote[column_index];
  if (!forces_quote && !may_need_escaping(options, ByteSpan(output).substr(offset))) return;
  const Bytes text = output.substr(offset);
  output.resize(offset);
  append_field(plan, text, forces_quote, output);
}

}  // namespace redoguard::sql
