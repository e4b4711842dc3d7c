#pragma once

#include <fmt/format.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace redoguard::sql {

namespace sqlstate {
inline constexpr std::string_view kSuccessfulCompletion = "00000";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kCardinalityViolation = "21000";
inline constexpr std::string_view kStringDataRightTruncation = "22001";
inline constexpr std::string_view kNumericValueOutOfRange = "22003";
inline constexpr std::string_view kNullValueNotAllowed = "22004";
inline constexpr std::string_view kErrorInAssignment = "22005";
inline constexpr std::string_view kInvalidDatetimeFormat = "22007";
inline constexpr std::string_view kDatetimeFieldOverflow = "22008";
inline constexpr std::string_view kInvalidTimeZoneDisplacement = "22009";
inline constexpr std::string_view kSequenceGeneratorLimitExceeded = "2200H";
inline constexpr std::string_view kSubstringError = "22011";
inline constexpr std::string_view kDivisionByZero = "22012";
inline constexpr std::string_view kInvalidFrameOffset = "22013";
inline constexpr std::string_view kInvalidNtileArgument = "22014";
inline constexpr std::string_view kIntervalFieldOverflow = "22015";
inline constexpr std::string_view kInvalidNthValueArgument = "22016";
inline constexpr std::string_view kInvalidRegularExpression = "2201B";
inline constexpr std::string_view kInvalidLogarithmArgument = "2201E";
inline constexpr std::string_view kInvalidPowerArgument = "2201F";
inline constexpr std::string_view kInvalidRowCountInLimit = "2201W";
inline constexpr std::string_view kInvalidRowCountInOffset = "2201X";
inline constexpr std::string_view kCharacterNotInRepertoire = "22021";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kInvalidEscapeSequence = "22025";
inline constexpr std::string_view kArraySubscriptError = "2202E";
inline constexpr std::string_view kInvalidTextRepresentation = "22P02";
inline constexpr std::string_view kInvalidBinaryRepresentation = "22P03";
inline constexpr std::string_view kBadCopyFileFormat = "22P04";
inline constexpr std::string_view kUntranslatableCharacter = "22P05";
inline constexpr std::string_view kNotNullViolation = "23502";
inline constexpr std::string_view kForeignKeyViolation = "23503";
inline constexpr std::string_view kUniqueViolation = "23505";
inline constexpr std::string_view kCheckViolation = "23514";
inline constexpr std::string_view kTriggeredDataChangeViolation = "27000";
inline constexpr std::string_view kDependentObjectsStillExist = "2BP01";
inline constexpr std::string_view kFunctionWithoutReturn = "2F005";
inline constexpr std::string_view kInvalidSchemaName = "3F000";
inline constexpr std::string_view kInsufficientPrivilege = "42501";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kInvalidName = "42602";
inline constexpr std::string_view kNameTooLong = "42622";
inline constexpr std::string_view kDuplicateColumn = "42701";
inline constexpr std::string_view kAmbiguousColumn = "42702";
inline constexpr std::string_view kUndefinedColumn = "42703";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kDuplicateObject = "42710";
inline constexpr std::string_view kDuplicateAlias = "42712";
inline constexpr std::string_view kDuplicateFunction = "42723";
inline constexpr std::string_view kAmbiguousFunction = "42725";
inline constexpr std::string_view kGroupingError = "42803";
inline constexpr std::string_view kDatatypeMismatch = "42804";
inline constexpr std::string_view kWrongObjectType = "42809";
inline constexpr std::string_view kInvalidForeignKey = "42830";
inline constexpr std::string_view kCannotCoerce = "42846";
inline constexpr std::string_view kUndefinedFunction = "42883";
inline constexpr std::string_view kGeneratedAlways = "428C9";
inline constexpr std::string_view kReservedName = "42939";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kUndefinedParameter = "42P02";
inline constexpr std::string_view kDuplicateSchema = "42P06";
inline constexpr std::string_view kDuplicateTable = "42P07";
inline constexpr std::string_view kAmbiguousParameter = "42P08";
inline constexpr std::string_view kInvalidColumnReference = "42P10";
inline constexpr std::string_view kInvalidFunctionDefinition = "42P13";
inline constexpr std::string_view kInvalidTableDefinition = "42P16";
inline constexpr std::string_view kInvalidObjectDefinition = "42P17";
inline constexpr std::string_view kIndeterminateDatatype = "42P18";
inline constexpr std::string_view kInvalidRecursion = "42P19";
inline constexpr std::string_view kWindowingError = "42P20";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kProgramLimitExceeded = "54000";
inline constexpr std::string_view kStatementTooComplex = "54001";
inline constexpr std::string_view kTooManyColumns = "54011";
inline constexpr std::string_view kObjectNotInPrerequisiteState = "55000";
inline constexpr std::string_view kObjectInUse = "55006";
inline constexpr std::string_view kLockNotAvailable = "55P03";
inline constexpr std::string_view kQueryCanceled = "57014";
inline constexpr std::string_view kRaiseException = "P0001";
inline constexpr std::string_view kNoDataFound = "P0002";
inline constexpr std::string_view kTooManyRows = "P0003";
inline constexpr std::string_view kAssertFailure = "P0004";
inline constexpr std::string_view kDataCorrupted = "XX001";
}  // namespace sqlstate

// The fields by which a program identifies the cause of an error. Each may be empty.
struct ErrorSource {
  std::string schema;  // Of `table`.
  std::string table;
  std::string column;
  std::string constraint;
  std::string routine;
};

// The columns whose stored values the detail of an error shows.
struct ShownColumns {
  std::string schema;
  std::string table;
  std::vector<std::string> columns;  // An empty name stands for the whole table.
  std::string restricted_detail;     // For a role that may not read them all.
};

// An error for the client; what() is the primary message. It may contain row data and must not be logged.
class SqlError : public std::runtime_error {
 public:
  SqlError(std::string_view error_code, const std::string& message, std::string error_detail = {},
           ErrorSource error_source = {})
      : std::runtime_error(message),
        code(error_code),
        detail(std::move(error_detail)),
        source(std::move(error_source)) {}

  // Whether a change of rows or tables can cause or remove it. Other errors, such as a damaged page, an
  // exceeded limit or a cancellation, are not conflicts.
  [[nodiscard]] bool is_data_dependent() const {
    return is_raised ||
           (code.size() == 5 &&
            std::string_view("0A 21 22 23 2B 2F 3F 42").find(code.substr(0, 2)) != std::string_view::npos);
  }

  std::string code;        // The SQLSTATE.
  bool is_raised = false;  // By a stored function.
  std::string detail;
  std::string context;  // The "where" field, such as the line of COPY data.
  ErrorSource source;
  std::shared_ptr<const ShownColumns> shown_columns;  // Until restrict_error_detail has checked them.
};

template <typename... Arguments>
[[noreturn]] void throw_error(std::string_view code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw SqlError(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

class UnsupportedError : public SqlError {
 public:
  explicit UnsupportedError(std::string_view name)
      : SqlError(sqlstate::kFeatureNotSupported, fmt::format("{} is not supported", name)), construct(name) {}

  std::string construct;
};

[[noreturn]] inline void throw_unsupported(std::string_view construct) { throw UnsupportedError(construct); }

}  // namespace redoguard::sql
