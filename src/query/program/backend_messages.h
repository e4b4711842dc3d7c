#pragma once

// Encoders for the messages that a PostgreSQL server sends. All append to `output`.

#include <span>

#include "query/sql/planner/plan.h"
#include "query/sql/types/sql_error.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {

enum class BackendMessage : char {
  kAuthentication = 'R',
  kBackendKeyData = 'K',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCommandComplete = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyInResponse = 'G',
  kCopyOutResponse = 'H',
  kDataRow = 'D',
  kEmptyQueryResponse = 'I',
  kErrorResponse = 'E',
  kNegotiateProtocolVersion = 'v',
  kNoData = 'n',
  kNoticeResponse = 'N',
  kParameterDescription = 't',
  kParameterStatus = 'S',
  kParseComplete = '1',
  kPortalSuspended = 's',
  kReadyForQuery = 'Z',
  kRowDescription = 'T',
};

enum class Severity : uint8_t { kNotice, kWarning, kError, kFatal };

// Formats as in a Bind message, one sql::WireFormat per byte: none (text), one for all values, or one each.
using FormatCodes = ByteSpan;

[[nodiscard]] inline sql::WireFormat get_format(FormatCodes formats, size_t index) {
  if (formats.empty()) return sql::WireFormat::kText;
  return static_cast<sql::WireFormat>(formats.at(formats.size() == 1 ? 0 : index));
}

void append_int16(uint16_t value, Bytes& output);
void append_int32(uint32_t value, Bytes& output);
void append_c_string(std::string_view text, Bytes& output);

// Returns the argument for the end_message call that follows the body.
[[nodiscard]] size_t begin_message(BackendMessage type, Bytes& output);
void end_message(size_t length_offset, Bytes& output);
void append_message(BackendMessage type, ByteSpan body, Bytes& output);
// The size of the first message of `messages`.
[[nodiscard]] size_t get_message_size(ByteSpan messages);

// An ErrorResponse or a NoticeResponse.
void append_report(Severity severity, const sql::SqlError& error, Bytes& output);
void append_parameter_status(std::string_view name, std::string_view value, Bytes& output);
void append_parameter_description(std::span<const uint32_t> type_oids, Bytes& output);
void append_row_description(std::span<const sql::ResultColumn> columns, FormatCodes formats, Bytes& output);
void append_copy_response(BackendMessage type, const sql::Plan& plan, Bytes& output);
// The CopyOutResponse and the header line of COPY TO.
void append_copy_out_start(const sql::Plan& plan, Bytes& output);
// Clients expect the header of the binary format in the message of the first row, which is the first CopyData
// from `offset` on. Has no effect for another format.
void insert_binary_copy_header(const sql::Plan& plan, size_t offset, Bytes& output);
void append_copy_out_end(const sql::Plan& plan, uint64_t row_count, Bytes& output);
// Called before a row grows to `row_size` bytes, and again if it has grown further; throws to refuse that.
// It is not called for rows of up to 1 MiB.
using RowSizeCheck = absl::FunctionRef<void(size_t row_size)>;
void append_data_row(
    std::span<const sql::ResultColumn> columns, FormatCodes formats, sql::TimeZone time_zone,
    std::span<const sql::Value> values, Bytes& output, RowSizeCheck check_size = [](size_t) {});
// A DataRow, or a CopyData for COPY TO. Throws 54000 if the values exceed 256 MiB, or the message 1 GiB.
void append_result_row(
    const sql::Plan& plan, FormatCodes formats, sql::TimeZone time_zone, std::span<const sql::Value> values,
    Bytes& output, RowSizeCheck check_size = [](size_t) {});
void append_command_complete(std::string_view tag, Bytes& output);
// Adds `row_count` to the tag if the statement's kind reports one.
void append_command_complete(const sql::Statement& statement, uint64_t row_count, Bytes& output);

}  // namespace redoguard
