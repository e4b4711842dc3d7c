#include "query/sql/types/value_codec.h"

#include <gtest/gtest.h>

#include "query/sql/types/key_codec.h"

namespace redoguard::sql {
namespace {

using enum TypeId;

struct OrderedValues {
  TypeId type;
  std::vector<std::string> texts;  // Ascending, in the output form.
};

std::vector<OrderedValues> make_ordered_values() {
  return {
      {kBoolean, {"f", "t"}},
      {kSmallint, {"-32768", "-129", "-1", "0", "127", "128", "32767"}},
      {kBigint, {"-9223372036854775808", "-4294967296", "0", "255", "9223372036854775807"}},
      {kNumeric,
       {"-99999999999999999999999999999999999999", "-10", "-1.51", "-1.5", "-0.00001", "0", "0.00001", "0.1",
        "1", "1.01", "10000", "10000.5"}},
      {kText, {"", " ", "A", "a", "a ", "ab", "中文"}},
      {kBytea, {"\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\xff", "\\xff00"}},
      {kUuid, {"00000000-0000-0000-0000-000000000001", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
      {kDate,
       {"-infinity", "4714-11-24 BC", "0001-12-31 BC", "0001-01-01", "2024-02-29", "5874897-12-31",
        "infinity"}},
      {kTimestampTz,
       {"-infinity", "1969-12-31 23:59:59.999999+00", "2000-01-01 00:00:00.5+00", "294276-12-31 23:59:59+00",
        "infinity"}},
  };
}

TEST(ValueCodecTest, RoundTripsThroughEveryEncoding) {
  Arena arena;
  for (const auto& [type, texts] : make_ordered_values()) {
    for (const std::string& text : texts) {
      Bytes binary;
      append_wire_value(type, WireFormat::kBinary, parse_text_value(type, text, {}, arena), {}, binary);
      Bytes parameters;
      append_parameter(type, WireFormat::kBinary, binary, {}, parameters);
      ByteSpan remaining_parameters = parameters;
      Bytes key;
      append_key_value(type, take_encoded_value(type, remaining_parameters), key);
      ByteSpan remaining_key = key;
      EXPECT_EQ(format_value(type, take_key_value(type, remaining_key, arena), {}), text);
      EXPECT_TRUE(remaining_parameters.empty() && remaining_key.empty()) << text;
    }
  }
}

TEST(ValueCodecTest, BinaryNanEqualsTextNan) {
  for (const auto& [type, size] : {std::pair{kReal, sizeof(float)}, std::pair{kDouble, sizeof(double)}}) {
    Bytes from_binary;
    append_parameter(type, WireFormat::kBinary, Bytes(size, '\xff'), {}, from_binary);
    Bytes from_text;
    append_parameter(type, WireFormat::kText, "NaN", {}, from_text);
    EXPECT_EQ(from_binary, from_text) << get_type_name(type);
  }
}

TEST(KeyCodecTest, KeyOrderEqualsValueOrderWhateverFollows) {
  Arena arena;
  for (const auto& [type, texts] : make_ordered_values()) {
    for (size_t index = 1; index < texts.size(); ++index) {
      const Value lower = parse_text_value(type, texts[index - 1], {}, arena);
      const Value higher = parse_text_value(type, texts[index], {}, arena);
      EXPECT_LT(compare_values(type, lower, higher), 0) << texts[index];
      for (const bool is_descending : {false, true}) {
        Bytes first_key;
        Bytes second_key;
        append_sort_key(type, is_descending ? higher : lower, {is_descending}, first_key);
        append_sort_key(type, is_descending ? lower : higher, {is_descending}, second_key);
        EXPECT_LT(first_key + "\xFF\xFF", second_key) << texts[index];
      }
    }
  }
}

TEST(ValueCodecTest, RejectsInvalidUtf8AtEveryOffset) {
  for (size_t offset = 0; offset < 200; ++offset) {
    const std::string prefix(offset, 'a');
    EXPECT_NO_THROW(validate_utf8(prefix + "é中😀" + std::string(100, 'b')));
    for (const std::string& invalid : std::vector<std::string>{
             {'\0'}, "\x80", "\xC0\x80", "\xE4\xB8", "\xED\xA0\x80", "\xF4\x90\x80\x80"}) {
      EXPECT_THROW(validate_utf8(prefix + invalid), SqlError);
      EXPECT_THROW(validate_utf8(prefix + invalid + std::string(100, 'b')), SqlError);
    }
  }
}

TEST(TimeZoneTest, ResolvesNamesAndOffsets) {
  for (const auto& [input, expected_name, expected_offset] :
       std::initializer_list<std::tuple<const char*, const char*, int>>{
           {"asia/shanghai", "Asia/Shanghai", 8 * 3600},
           {"-3.5", "<-03:30>+03:30", -12600},
           {"gmt-08:00", "GMT-08:00", 8 * 3600}}) {
    const NamedTimeZone zone = find_time_zone(input).value();
    EXPECT_EQ(zone.name, expected_name);
    EXPECT_EQ(zone.zone.get_rules().At(absl::UnixEpoch()).offset, expected_offset);
    EXPECT_EQ(find_time_zone(zone.name)->zone.get_rules(), zone.zone.get_rules());
  }
  for (const char* name : {"", "Asia", "Mars/Olympus", "../zoneinfo/UTC", "localtime", "nan", "25"}) {
    EXPECT_EQ(find_time_zone(name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace redoguard::sql
