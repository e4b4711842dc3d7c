// The COPY FROM half of copy.h.

#include <charconv>
#include <map>

#include "query/sql/executor/binary_copy.h"
#include "query/sql/executor/copy.h"
#include "query/sql/functions/coercion.h"
#include "query/sql/planner/plan_body.h"
#include "query/sql/types/column_codec.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxLineSize = 128 * kMebibyte;

[[noreturn]] void throw_format_error(const std::string& message) {
  throw SqlError(sqlstate::kBadCopyFileFormat, message);
}

// Returns the offset of the first of `bytes` at or after `offset`, or the size of `text`. It tests 8 bytes at
// a time.
size_t find_first_byte(std::string_view text, size_t offset, auto... bytes) {
  constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;
  const auto mark_zero_bytes = [](uint64_t word) { return (word - kLowBits) & ~word & kLowBits << 7; };
  for (; offset + sizeof(uint64_t) <= text.size(); offset += sizeof(uint64_t)) {
    const auto word = load_unaligned<uint64_t>(text.data() + offset);
    // Only the lowest mark is exact.
    const uint64_t marks = (mark_zero_bytes(word ^ kLowBits * static_cast<uint8_t>(bytes)) | ...);
    if (marks != 0) return offset + std::countr_zero(marks) / 8;
  }
  while (offset < text.size() && ((text[offset] != bytes) && ...)) ++offset;
  return offset;
}

// Splits a stream into lines. The first line determines the terminator of all others.
class LineReader {
 public:
  explicit LineReader(const CopyOptions& options) : options_(options) {}

  void append_data(ByteSpan data) {
    if (has_end_marker_) return;
    buffer_.erase(0, line_start_).append(data);
    offset_ -= std::exchange(line_start_, 0);
  }

  void finish_data() { is_complete_ = true; }

  // The line is valid until the next append_data. nullopt if more data is needed or there is no further line.
  std::optional<std::string_view> read_line() {
    if (!is_started_ && !skip_byte_order_mark()) return std::nullopt;
    while (offset_ < buffer_.size() && !has_end_marker_) {
      if (stray_terminator_) return skip_trailing_terminators(*stray_terminator_);
      offset_ = std::min(find_special_byte(), buffer_.size() - 1);
      const char byte = buffer_[offset_];
      const bool may_start_marker = byte == '\\' && (!options_.is_csv || offset_ == line_start_);
      // The longest sequence to recognize is the end marker with CRLF.
      if ((may_start_marker || byte == '\r') && !is_complete_ && buffer_.size() - offset_ < 4) break;
      if (may_start_marker && is_at_end_marker()) {
        has_end_marker_ = true;
        break;
      }
      if (options_.is_csv) track_quotes(byte);
      if ((byte == '\n' || byte == '\r') && !is_in_quotes_) return end_line();
      offset_ = std::min(offset_ + (may_start_marker && !options_.is_csv ? 2 : 1), buffer_.size());
    }
    check_line_size();
    if ((has_end_marker_ || is_complete_) && offset_ > line_start_) return take_line(0);
    return std::nullopt;
  }

 private:
  [[nodiscard]] std::string_view get_unread_data() const { return std::string_view(buffer_).substr(offset_); }

  // The offset of the next byte that can end the line or change the quoting.
  [[nodiscard]] size_t find_special_byte() const {
    if (!options_.is_csv) return find_first_byte(buffer_, offset_, '\\', '\r', '\n');
    if (offset_ == line_start_ || is_escaped_) return offset_;
    return find_first_byte(buffer_, offset_, options_.quote, options_.escape, '\r', '\n');
  }

  // Returns false if more data is needed.
  bool skip_byte_order_mark() {
    if (buffer_.size() < kByteOrderMark.size() && !is_complete_) return false;
    const std::string_view prefix = get_unread_data().substr(0, 2);
    if (prefix == "\xFF\xFE" || prefix == "\xFE\xFF" || prefix.find('\0') != std::string_view::npos) {
      throw_error(sqlstate::kCharacterNotInRepertoire,
                  "the COPY data starts like UTF-16 or UTF-32; convert it to UTF-8");
    }
    if (buffer_.starts_with(kByteOrderMark)) line_start_ = offset_ = kByteOrderMark.size();
    is_started_ = true;
    return true;
  }

  void check_line_size() const {
    if (offset_ - line_start_ <= kMaxLineSize) return;
    throw_error(sqlstate::kProgramLimitExceeded, "COPY line exceeds the limit of {} bytes", kMaxLineSize);
  }

  std::string_view take_line(size_t terminator_size) {
    check_line_size();
    const std::string_view line(buffer_.data() + line_start_, offset_ - line_start_);
    line_start_ = offset_ += terminator_size;
    return line;
  }

  void track_quotes(char byte) {
    const bool is_escape = byte == options_.escape && options_.escape != options_.quote;
    if (byte == options_.quote && !is_escaped_) is_in_quotes_ = !is_in_quotes_;
    is_escaped_ = is_escape && is_in_quotes_ && !is_escaped_;
  }

  std::optional<std::string_view> end_line() {
    const std::string_view data = get_unread_data();
    if (terminator_.empty()) terminator_ = data.starts_with("\r\n") ? "\r\n" : data[0] == '\r' ? "\r" : "\n";
    if (data.starts_with(terminator_)) return take_line(terminator_.size());
    if (offset_ > line_start_ || terminator_ == "\r") throw_terminator_error(data[0]);
    stray_terminator_ = data[0];
    return skip_trailing_terminators(data[0]);
  }

  // An empty line with another terminator than the first line is no row, so it is valid only at the end.
  std::nullopt_t skip_trailing_terminators(char stray_terminator) {
    if (buffer_.find_first_not_of("\r\n", offset_) != Bytes::npos) throw_terminator_error(stray_terminator);
    line_start_ = offset_ = buffer_.size();
    return std::nullopt;
  }

  [[noreturn]] void throw_terminator_error(char byte) const {
    throw_format_error(fmt::format("{} {} found in data; all lines must end like the first",
                                   options_.is_csv ? "unquoted" : "literal",
                                   byte == '\r' ? "carriage return" : "newline"));
  }

  [[nodiscard]] bool is_at_end_marker() const {
    if (!get_unread_data().starts_with("\\.")) return false;
    std::string_view rest = get_unread_data().substr(2);
    if (terminator_.size() == 2) rest = rest.starts_with('\r') ? rest.substr(1) : "";
    if (!rest.starts_with('\r') && !rest.starts_with('\n')) {
      if (options_.is_csv) return false;
      throw_format_error("end-of-copy marker corrupt");
    }
    if (!terminator_.empty() && rest[0] != terminator_.back())
      throw_format_error("end-of-copy marker does not match previous newline style");
    return true;
  }

  const CopyOptions& options_;
  Bytes buffer_;
  size_t line_start_ = 0;
  size_t offset_ = 0;
  std::string_view terminator_;
  std::optional<char> stray_terminator_;
  bool is_started_ = false;
  bool is_in_quotes_ = false;
  bool is_escaped_ = false;
  bool is_complete_ = false;
  bool has_end_marker_ = false;
};

struct SkippedLine {
  uint64_t number = 0;
  std::string text;
};

struct Field {
  std::string text;
  bool is_null = false;
};

// Decodes the escape sequence after a backslash at `offset` - 1, and advances `offset` past it.
char decode_escape(std::string_view line, size_t& offset) {
  const char letter = line[offset];
  const char* digits = line.data() + offset + (letter == 'x' ? 1 : 0);
  unsigned number = 0;
  const auto [end, error] = std::from_chars(digits, line.data() + std::min(offset + 3, line.size()), number,
                                            letter == 'x' ? 16 : 8);
  if (error == std::errc()) {
    offset = end - line.data();
    return static_cast<char>(number);
  }
  ++offset;
  const size_t control_index = std::string_view("btnvfr").find(letter);
  return control_index == std::string_view::npos ? letter : static_cast<char>('\b' + control_index);
}

// These read the field at `offset` and return the offset of the delimiter or line end after it.
size_t read_text_field(const CopyOptions& options, std::string_view line, size_t offset, Field& field) {
  const size_t start = offset;
  bool has_escape = false;
  while (offset < line.size() && line[offset] != options.delimiter) {
    if (line[offset] != '\\') {
      const size_t end = find_first_byte(line, offset, options.delimiter, '\\');
      field.text.append(line, offset, end - offset);
      offset = end;
    } else if (++offset < line.size()) {
      field.text.push_back(decode_escape(line, offset));
      has_escape = true;
    }
  }
  field.is_null = line.substr(start, offset - start) == options.null_text;
  if (has_escape && !field.is_null) validate_utf8(field.text);
  return offset;
}

size_t read_csv_field(const CopyOptions& options, std::string_view line, size_t offset, Field& field) {
  bool has_quotes = false;
  bool is_in_quotes = false;
  for (; offset < line.size() && (is_in_quotes || line[offset] != options.delimiter); ++offset) {
    const char byte = line[offset];
    const char next = offset + 1 < line.size() ? line[offset + 1] : '\0';
    if (is_in_quotes && byte == options.escape && (next == options.escape || next == options.quote)) {
      field.text.push_back(line[++offset]);
    } else if (byte == options.quote) {
      is_in_quotes = !is_in_quotes;
      has_quotes = true;
    } else {
      const size_t end = find_first_byte(line, offset + 1, options.delimiter, options.quote, options.escape);
      field.text.append(line, offset, end - offset);
      offset = end - 1;
    }
  }
  if (is_in_quotes) throw_format_error("unterminated CSV quoted field");
  field.is_null = !has_quotes && field.text == options.null_text;
  return offset;
}

}  // namespace

class CopyParser::Implementation {
 public:
  Implementation(PlanPointer plan, TimeZone time_zone)
      : plan_(std::move(plan)),
        options_(plan_->body->copy),
        time_zone_(time_zone),
        lines_(options_),
        binary_rows_(plan_->columns.size()),
        fields_(plan_->columns.size()) {}

  void parse_data(ByteSpan data, Bytes& batch) {
    options_.is_binary ? binary_rows_.append_data(data) : lines_.append_data(data);
    parse_lines(batch);
  }

  void finish_data(Bytes& batch) {
    options_.is_binary ? binary_rows_.finish_data() : lines_.finish_data();
    parse_lines(batch);
    if (line_number_ == 1 && options_.header == CopyHeader::kMatch) check_header({});
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  void parse_lines(Bytes& batch) {
    try {
      for (; options_.is_binary && binary_rows_.read_row(); ++line_number_) append_binary_row(batch);
      for (; const std::optional<std::string_view> line = lines_.read_line(); ++line_number_) {
        add_current_cost(WorkMeter::kRowCost + line->size());
        const bool is_first_line = line_number_ == 1;
        // As in PostgreSQL, a row with quoted line breaks has the number of its last line.
        if (options_.is_csv)
          line_number_ += std::max(std::ranges::count(*line, '\n'), std::ranges::count(*line, '\r'));
        validate_utf8(*line);
        if (!is_first_line || options_.header == CopyHeader::kNone) {
          parse_row(*line, batch);
        } else if (options_.header == CopyHeader::kMatch) {
          check_header(split_line(*line));
        }
      }
    } catch (SqlError& error) {
      error.context =
          fmt::format("COPY {}, line {}", plan_->body->tables[0].table->get_local_name(), line_number_);
      if (current_column_ != nullptr) error.context += ", column " + current_column_->name;
      throw;
    }
  }

  // A blank line that cannot be a row is an error only if a row follows it.
  void parse_row(std::string_view line, Bytes& batch) {
    if (line.find_first_not_of(' ') == std::string_view::npos && !can_be_row(line)) {
      if (!skipped_line_) skipped_line_ = {line_number_, std::string(line)};
      return;
    }
    if (const std::optional<SkippedLine> skipped = std::exchange(skipped_line_, std::nullopt)) {
      const uint64_t line_number = std::exchange(line_number_, skipped->number);
      append_row(split_line(skipped->text), batch);
      line_number_ = line_number;
    }
    append_row(split_line(line), batch);
  }

  bool can_be_row(std::string_view line) try {
    const std::span<const Field> fields = split_line(line);
    const Table& table = *plan_->body->tables[0].table;
    for (size_t index = 0; index < fields.size(); ++index) {
      const ResultColumn& column = plan_->columns[index];
      if (!is_null_field(index)) {
        convert_field(column.type, fields[index].text);
      } else if (table.columns[table.get_column_index(column.name)].is_not_null) {
        return false;
      }
    }
    return fields.size() == plan_->columns.size();
  } catch (const SqlError&) {
    return false;
  }

  [[nodiscard]] bool is_null_field(size_t index) const {
    const Field& field = fields_[index];
    return field.is_null ? !options_.force_not_null[index]
                         : options_.force_null[index] && field.text == options_.null_text;
  }

  std::span<const Field> split_line(std::string_view line) {
    size_t field_count = 0;
    for (size_t offset = 0; offset <= line.size(); ++offset) {
      if (field_count == fields_.size()) throw_format_error("extra data after last expected column");
      Field& field = fields_[field_count++];
      field.text.clear();
      offset = (options_.is_csv ? read_csv_field : read_text_field)(options_, line, offset, field);
    }
    return std::span(fields_).first(field_count);
  }

  void check_header(std::span<const Field> fields) const {
    for (size_t index = 0; index < plan_->columns.size(); ++index) {
      const std::string& expected_name = plan_->columns[index].name;
      if (index < fields.size() && !fields[index].is_null && fields[index].text == expected_name) continue;
      throw_format_error(
          fmt::format(R"(column name mismatch in header line field {}: got "{}", expected "{}")", index + 1,
                      index < fields.size() ? abbreviate_text(fields[index].text) : "", expected_name));
    }
  }

  void append_row(std::span<const Field> fields, Bytes& batch) {
    if (options_.is_csv) {
      const bool has_line_breaks = line_number_ > row_count_ + (options_.header == CopyHeader::kNone ? 1 : 2);
      append_byte_string(has_line_breaks ? std::to_string(line_number_) : "", batch);
    }
    for (size_t index = 0; index < plan_->columns.size(); ++index) {
      const ResultColumn& column = plan_->columns[index];
      if (index == fields.size())
        throw_format_error(fmt::format("missing data for column \"{}\"", column.name));
      current_column_ = &column;
      compress_and_append_value(
          column.type.id, is_null_field(index) ? Value() : convert_field(column.type, fields[index].text),
          batch);
      current_column_ = nullptr;
    }
    ++row_count_;
  }

  void append_binary_row(Bytes& batch) {
    for (size_t index = 0; const std::optional<ByteSpan>& field : binary_rows_.get_fields()) {
      current_column_ = &plan_->columns[index++];
      const Type type = current_column_->type;
      compress_and_append_value(type.id, field ? convert_binary_field(type, *field) : Value(), batch);
    }
    current_column_ = nullptr;
    ++row_count_;
  }

  Value convert_binary_field(Type type, ByteSpan field) {
    if (is_string_type(type.id) || type.id == TypeId::kEnum) {
      validate_utf8(field);
      return convert_field(type, field);
    }
    if (get_element_type(type.id) == TypeId::kEnum)
      throw_unsupported("the binary format of an array of an enum");
    arena_.release_memory();
    return apply_modifier(type, parse_binary_value(type.id, field, arena_), CastContext::kAssignment, arena_);
  }

  Value convert_field(Type type, std::string_view text) {
    arena_.release_memory();
    if (get_element_type(type.id) == TypeId::kEnum)
      return parse_enum_value(type.id, get_enum_values(type), text, arena_);
    // char(n) is checked like varchar(n), which keeps its padding out of the batch.
    if (type.id == TypeId::kChar) type.id = TypeId::kVarchar;
    const Value value = type.id == TypeId::kInterval
                            ? arena_.copy_bytes(encode_interval(parse_interval(text, type.modifier)))
                            : parse_text_value(type.id, text, time_zone_, arena_);
    return apply_modifier(type, value, CastContext::kAssignment, arena_);
  }

  ByteSpan get_enum_values(Type type) {
    Bytes& values = enum_values_[type.modifier];
    if (values.empty())
      values = std::ranges::find(plan_->body->tables[0].table->enum_types,
                                 static_cast<uint32_t>(type.modifier), &EnumType::oid)
                   ->encode_values();
    return values;
  }

  PlanPointer plan_;
  const CopyOptions& options_;
  TimeZone time_zone_;
  LineReader lines_;
  BinaryCopyReader binary_rows_;
  std::vector<Field> fields_;
  Arena arena_;
  std::map<int32_t, Bytes> enum_values_;  // By OID.
  const ResultColumn* current_column_ = nullptr;
  std::optional<SkippedLine> skipped_line_;  // The first one since the last row.
  uint64_t line_number_ = 1;
  uint64_t row_count_ = 0;
};

bool can_copy_in_batches(const Plan& plan) {
  const Table& table = *plan.body->tables[0].table;
  const auto is_own_table = [&table](const std::string& name) {
    return name == table.name || (table.partition && name == table.partition->parent_table);
  };
  // A partition can have a foreign key of its own to its parent.
  return !plan.calls_stored_function && !(table.partition_key && !table.referencing_tables.empty()) &&
         std::ranges::none_of(table.foreign_keys, is_own_table, &ForeignKey::parent_table);
}

CopyParser::CopyParser(PlanPointer plan, TimeZone time_zone)
    : implementation_(std::make_unique<Implementation>(std::move(plan), time_zone)) {}
CopyParser::~CopyParser() = default;

void CopyParser::parse_data(ByteSpan data, Bytes& batch) { implementation_->parse_data(data, batch); }

void CopyParser::finish_data(Bytes& batch) { implementation_->finish_data(batch); }

uint64_t CopyParser::get_row_count() const { return implementation_->get_row_count(); }

}  // namespace redoguard::sql
