#include "query/program/backend_messages.h"

#include <endian.h>

#include <array>

#include "query/sql/executor/binary_copy.h"
#include "query/sql/executor/copy.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard {
namespace {

constexpr uint32_t kNullLength = 0xffffffff;

void append_report_field(char code, std::string_view value, Bytes& output) {
  if (value.empty()) return;
  output.push_back(code);
  append_c_string(value, output);
}

// Calls `append_value` with each index of `values`.
template <typename AppendValue>
void append_row_values(std::span<const sql::Value> values, Bytes& output, RowSizeCheck check_size,
                       AppendValue append_value) {
  const size_t row_offset = output.size();
  const auto check_growth = [&](size_t added_size) {
    const size_t row_size = output.size() - row_offset + added_size;
    if (row_size <= kMebibyte) return;
    size_t values_size = 0;
    for (const sql::Value value : values) values_size += value.get_size();
    sql::add_current_cost(values.size());
    sql::check_work_memory(values_size, "a result row");
    if (row_size > kGibibyte)
      sql::throw_error(sql::sqlstate::kProgramLimitExceeded, "result row is larger than {} bytes", kGibibyte);
    check_size(row_size);
    // A reallocation would copy the row without yielding. Hexadecimal and escaped values double in size.
    if (values_size > 32 * kMebibyte) output.reserve(row_offset + 2 * values_size + kMebibyte);
  };
  for (size_t index = 0; index < values.size(); ++index) {
    check_growth(values[index].get_size());
    append_value(index);
  }
  check_growth(0);
}

}  // namespace

void append_int16(uint16_t value, Bytes& output) { output.append(get_object_bytes(htobe16(value))); }

void append_int32(uint32_t value, Bytes& output) { output.append(get_object_bytes(htobe32(value))); }

void append_c_string(std::string_view text, Bytes& output) {
  output.append(text.substr(0, text.find('\0')));
  output.push_back('\0');
}

size_t begin_message(BackendMessage type, Bytes& output) {
  const std::array<char, 5> header{static_cast<char>(type)};
  output.append(header.data(), header.size());
  return output.size() - sizeof(uint32_t);
}

void end_message(size_t length_offset, Bytes& output) {
  store_unaligned(output.data() + length_offset, htobe32(output.size() - length_offset));
}

void append_message(BackendMessage type, ByteSpan body, Bytes& output) {
  const size_t length_offset = begin_message(type, output);
  output.append(body);
  end_message(length_offset, output);
}

size_t get_message_size(ByteSpan messages) {
  return 1 + be32toh(load_unaligned<uint32_t>(messages.data() + 1));
}

void append_report(Severity severity, const sql::SqlError& error, Bytes& output) {
  static constexpr std::array<std::string_view, 4> kSeverityNames{"NOTICE", "WARNING", "ERROR", "FATAL"};
  const size_t length_offset = begin_message(
      severity >= Severity::kError ? BackendMessage::kErrorResponse : BackendMessage::kNoticeResponse,
      output);
  append_report_field('S', kSeverityNames[static_cast<size_t>(severity)], output);
  append_report_field('V', kSeverityNames[static_cast<size_t>(severity)], output);
  append_report_field('C', error.code, output);
  append_report_field('M', error.what(), output);
  append_report_field('D', error.detail, output);
  append_report_field('W', error.context, output);
  append_report_field('s', error.source.schema, output);
  append_report_field('t', error.source.table, output);
  append_report_field('c', error.source.column, output);
  append_report_field('n', error.source.constraint, output);
  append_report_field('R', error.source.routine, output);
  output.push_back('\0');
  end_message(length_offset, output);
}

void append_parameter_status(std::string_view name, std::string_view value, Bytes& output) {
  const size_t length_offset = begin_message(BackendMessage::kParameterStatus, output);
  append_c_string(name, output);
  append_c_string(value, output);
  end_message(length_offset, output);
}

void append_parameter_description(std::span<const uint32_t> type_oids, Bytes& output) {
  const size_t length_offset = begin_message(BackendMessage::kParameterDescription, output);
  append_int16(type_oids.size(), output);
  for (const uint32_t type_oid : type_oids) append_int32(type_oid, output);
  end_message(length_offset, output);
}

void append_row_description(std::span<const sql::ResultColumn> columns, FormatCodes formats, Bytes& output) {
  const size_t length_offset = begin_message(BackendMessage::kRowDescription, output);
  append_int16(columns.size(), output);
  for (size_t index = 0; index < columns.size(); ++index) {
    const sql::ResultColumn& column = columns[index];
    append_c_string(column.name, output);
    // No table OID and column number: with them, drivers would query pg_catalog.
    append_int32(0, output);
    append_int16(0, output);
    append_int32(sql::get_described_type_oid(column.type), output);
    const bool is_enum = sql::get_element_type(column.type.id) == sql::TypeId::kEnum;
    append_int16(column.type.id == sql::TypeId::kEnum ? 4 : sql::get_type_length(column.type.id), output);
    append_int32(is_enum ? -1 : column.type.modifier, output);
    append_int16(static_cast<uint16_t>(get_format(formats, index)), output);
  }
  end_message(length_offset, output);
}

void append_copy_out_start(const sql::Plan& plan, Bytes& output) {
  append_copy_response(BackendMessage::kCopyOutResponse, plan, output);
  Bytes header;
  sql::append_copy_header(plan, header);
  if (!header.empty()) append_message(BackendMessage::kCopyData, header, output);
}

void insert_binary_copy_header(const sql::Plan& plan, size_t offset, Bytes& output) {
  if (!sql::is_binary_copy(plan)) return;
  while (offset < output.size() && output[offset] != static_cast<char>(BackendMessage::kCopyData))
    offset += get_message_size(ByteSpan(output).substr(offset));
  if (offset == output.size()) return;
  const size_t length = get_message_size(ByteSpan(output).substr(offset)) - 1 + sql::kBinaryCopyHeader.size();
  store_unaligned(output.data() + offset + 1, htobe32(length));
  output.insert(offset + 1 + sizeof(uint32_t), sql::kBinaryCopyHeader);
}

void append_copy_out_end(const sql::Plan& plan, uint64_t row_count, Bytes& output) {
  if (sql::is_binary_copy(plan)) {
    append_message(BackendMessage::kCopyData,
                   Bytes(row_count == 0 ? sql::kBinaryCopyHeader : "").append(sql::kBinaryCopyTrailer),
                   output);
  }
  append_message(BackendMessage::kCopyDone, {}, output);
}

void append_copy_response(BackendMessage type, const sql::Plan& plan, Bytes& output) {
  const size_t length_offset = begin_message(type, output);
  const size_t format = sql::is_binary_copy(plan) ? 1 : 0;
  output.push_back(static_cast<char>(format));
  append_int16(plan.columns.size(), output);
  for (size_t index = 0; index < plan.columns.size(); ++index) append_int16(format, output);
  end_message(length_offset, output);
}

void append_data_row(std::span<const sql::ResultColumn> columns, FormatCodes formats, sql::TimeZone time_zone,
                     std::span<const sql::Value> values, Bytes& output, RowSizeCheck check_size) {
  const size_t length_offset = begin_message(BackendMessage::kDataRow, output);
  append_int16(values.size(), output);
  append_row_values(values, output, check_size, [&](size_t index) {
    append_int32(kNullLength, output);
    if (values[index].is_null()) return;
    const size_t value_offset = output.size();
    sql::append_wire_value(columns[index].type.id, get_format(formats, index), values[index], time_zone,
                           output);
    store_unaligned(output.data() + value_offset - sizeof(uint32_t), htobe32(output.size() - value_offset));
  });
  end_message(length_offset, output);
}

void append_result_row(const sql::Plan& plan, FormatCodes formats, sql::TimeZone time_zone,
                       std::span<const sql::Value> values, Bytes& output, RowSizeCheck check_size) {
  if (plan.kind != sql::StatementKind::kCopyTo) {
    append_data_row(plan.columns, formats, time_zone, values, output, check_size);
    return;
  }
  if (sql::is_binary_copy(plan)) {
    // The row has the body of a DataRow.
    const size_t offset = output.size();
    append_data_row(plan.columns, "\1", time_zone, values, output, check_size);
    output[offset] = static_cast<char>(BackendMessage::kCopyData);
    return;
  }
  const size_t length_offset = begin_message(BackendMessage::kCopyData, output);
  append_row_values(values, output, check_size, [&](size_t index) {
    sql::append_copy_field(plan, index, values[index], time_zone, output);
  });
  output.push_back('\n');
  end_message(length_offset, output);
}

void append_command_complete(std::string_view tag, Bytes& output) {
  const size_t length_offset = begin_message(BackendMessage::kCommandComplete, output);
  append_c_string(tag, output);
  end_message(length_offset, output);
}

void append_command_complete(const sql::Statement& statement, uint64_t row_count, Bytes& output) {
  const size_t length_offset = begin_message(BackendMessage::kCommandComplete, output);
  output.append(statement.command_tag);
  if ((statement.kind <= sql::StatementKind::kCopyTo && !statement.is_explain) ||
      statement.command_tag == "SELECT") {
    const fmt::format_int digits(row_count);
    output.push_back(' ');
    output.append(digits.data(), digits.size());
  }
  output.push_back('\0');
  end_message(length_offset, output);
}

}  // namespace redoguard
