// The functions and operators on json and jsonb.

#include <absl/strings/numbers.h>

#include <algorithm>
#include <deque>

#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/json_conversion.h"
#include "query/sql/types/array.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

using JsonMembers = std::vector<JsonMember>;

[[noreturn]] void throw_invalid_json_operand(std::string_view action, JsonKind kind) {
  throw_error(sqlstate::kInvalidParameterValue, "cannot {} {}", action,
              kind == JsonKind::kObject  ? "an object"
              : kind == JsonKind::kArray ? "an array"
                                         : "a scalar");
}

// A negative `index` counts from the end.
std::optional<size_t> find_array_index(const JsonMembers& members, int64_t index) {
  if (index < 0) index += std::ssize(members);
  return index >= 0 && index < std::ssize(members) ? std::optional<size_t>(index) : std::nullopt;
}

// Of equal keys in a json, the last one counts.
std::optional<size_t> find_key_index(const JsonMembers& members, std::string_view key) {
  add_current_cost(members.size() * WorkMeter::kOperandCost);
  const auto found = std::find_if(members.rbegin(), members.rend(),
                                  [key](const JsonMember& member) { return member.key == key; });
  return found == members.rend() ? std::nullopt : std::optional<size_t>(members.rend() - found - 1);
}

std::optional<int32_t> parse_path_index(std::string_view step) {
  int32_t index = 0;
  return absl::SimpleAtoi({step.data(), step.size()}, &index) ? std::optional(index) : std::nullopt;
}

template <bool kAsText>
Value make_extracted_value(const Call& call, std::string_view json) {
  if (!kAsText) return Value::make_bytes(json);
  return get_json_kind(json) == JsonKind::kNull ? Value() : call.arena.copy_bytes(decode_json_scalar(json));
}

template <bool kAsText>
Value call_json_member(const Call& call) {
  const ByteSpan json = call.get_bytes(0);
  const JsonKind kind = get_json_kind(json);
  const bool has_index = call.get_type(1) == TypeId::kInteger;
  // A scalar jsonb acts as an array of one element.
  const bool is_wrapped = has_index && kind < JsonKind::kArray && call.get_type(0) == TypeId::kJsonb;
  if (!is_wrapped && kind != (has_index ? JsonKind::kArray : JsonKind::kObject)) return {};
  const JsonMembers members = is_wrapped ? JsonMembers{{"", json}} : list_json_members(json);
  const std::optional<size_t> index =
      has_index ? find_array_index(members, call.get_integer(1)) : find_key_index(members, call.get_bytes(1));
  return index ? make_extracted_value<kAsText>(call, members[*index].value) : Value();
}

template <bool kAsText>
Value call_json_path(const Call& call) {
  const std::vector<Value> path = is_array_type(call.get_type(1))
                                      ? list_elements(TypeId::kText, call.arguments[1])
                                      : std::vector(call.arguments.begin() + 1, call.arguments.end());
  std::string_view json = strip_whitespace(call.get_bytes(0));
  for (const Value step : path) {
    if (step.is_null()) return {};
    const JsonMembers members = list_json_members(json);
    const std::optional<size_t> index =
        get_json_kind(json) == JsonKind::kObject
            ? find_key_index(members, step.get_bytes())
            : find_array_index(members, parse_path_index(step.get_bytes()).value_or(INT32_MAX));
    if (!index) return {};
    json = members[*index].value;
  }
  return make_extracted_value<kAsText>(call, json);
}

bool contains_jsonb(std::string_view container, std::string_view part) {
  const JsonKind kind = get_json_kind(container);
  add_current_cost(WorkMeter::kOperandCost + part.size() / 16);
  if (kind != get_json_kind(part)) return false;
  if (kind == JsonKind::kNumber)
    return container == part || compare_numerics(parse_numeric(container), parse_numeric(part)) == 0;
  if (kind < JsonKind::kArray) return container == part;
  const JsonMembers members = list_json_members(container);
  return std::ranges::all_of(list_json_members(part), [&](const JsonMember& required) {
    add_current_cost(members.size());
    return std::ranges::any_of(members, [&](const JsonMember& member) {
      return member.key == required.key && contains_jsonb(member.value, required.value);
    });
  });
}

template <size_t kContainerIndex>
Value call_jsonb_containment(const Call& call) {
  const ByteSpan container = call.get_bytes(kContainerIndex);
  const ByteSpan part = call.get_bytes(1 - kContainerIndex);
  // Only at the top level does an array contain a scalar.
  const bool wraps_part =
      get_json_kind(container) == JsonKind::kArray && get_json_kind(part) < JsonKind::kArray;
  return Value::make_boolean(wraps_part ? contains_jsonb(container, fmt::format("[{}]", part))
                                        : contains_jsonb(container, part));
}

// The second argument is a key or an array of keys.
std::vector<Value> list_key_arguments(const Call& call) {
  std::vector<Value> keys = is_array_type(call.get_type(1)) ? list_elements(TypeId::kText, call.arguments[1])
                                                            : std::vector{call.arguments[1]};
  std::erase_if(keys, std::mem_fn(&Value::is_null));
  return keys;
}

// A string in an array counts as a key.
bool has_jsonb_key(JsonKind kind, const JsonMember& member, Value key) {
  add_current_cost(WorkMeter::kOperandCost);
  return kind == JsonKind::kObject ? member.key == key.get_bytes()
                                   : member.value == encode_json_string(key.get_bytes());
}

JsonMembers list_members_or_value(std::string_view jsonb, bool lists_object) {
  const JsonKind kind = get_json_kind(jsonb);
  return kind == JsonKind::kArray || (kind == JsonKind::kObject && lists_object) ? list_json_members(jsonb)
                                                                                 : JsonMembers{{"", jsonb}};
}

template <bool kNeedsAll>
Value call_jsonb_existence(const Call& call) {
  const JsonKind kind = get_json_kind(call.get_bytes(0));
  const JsonMembers members = list_members_or_value(call.get_bytes(0), true);
  const bool has_deciding_key = std::ranges::any_of(list_key_arguments(call), [&](Value key) {
    return std::ranges::any_of(members, [&](const JsonMember& member) {
             return has_jsonb_key(kind, member, key);
           }) != kNeedsAll;
  });
  return Value::make_boolean(has_deciding_key != kNeedsAll);
}

Value call_jsonb_concatenation(const Call& call) {
  const bool is_object = get_json_kind(call.get_bytes(0)) == JsonKind::kObject &&
                         get_json_kind(call.get_bytes(1)) == JsonKind::kObject;
  JsonMembers members = list_members_or_value(call.get_bytes(0), is_object);
  std::ranges::move(list_members_or_value(call.get_bytes(1), is_object), std::back_inserter(members));
  const Bytes result =
      make_jsonb_container(is_object ? JsonKind::kObject : JsonKind::kArray, std::move(members));
  // An object that has become an element may be too deep.
  if (!is_object &&
      std::max(get_json_kind(call.get_bytes(0)), get_json_kind(call.get_bytes(1))) == JsonKind::kObject)
    validate_json(result);
  return call.arena.copy_bytes(result);
}

Value call_jsonb_deletion(const Call& call) {
  const JsonKind kind = get_json_kind(call.get_bytes(0));
  const bool has_index = call.get_type(1) == TypeId::kInteger;
  if (kind < JsonKind::kArray || (has_index && kind == JsonKind::kObject))
    throw_invalid_json_operand("delete this way from", kind);
  JsonMembers members = list_json_members(call.get_bytes(0));
  if (!has_index) {
    for (const Value key : list_key_arguments(call))
      std::erase_if(members, [&](const JsonMember& member) { return has_jsonb_key(kind, member, key); });
  } else if (const std::optional<size_t> index = find_array_index(members, call.get_integer(1))) {
    members.erase(members.begin() + static_cast<ptrdiff_t>(*index));
  }
  return call.arena.copy_bytes(make_jsonb_container(kind, std::move(members)));
}

enum class PathEdit : uint8_t { kDelete, kReplace, kSet, kInsertBefore, kInsertAfter };

Bytes edit_jsonb_path(std::string_view jsonb, std::span<const Value> path, PathEdit edit,
                      std::string_view new_value) {
  if (path[0].is_null()) throw_error(sqlstate::kNullValueNotAllowed, "a path element is null");
  const JsonKind kind = get_json_kind(jsonb);
  if (kind < JsonKind::kArray) return Bytes(jsonb);
  const ByteSpan step = path[0].get_bytes();
  const std::optional<int32_t> number = parse_path_index(step);
  if (kind == JsonKind::kArray && !number)
    throw_error(sqlstate::kInvalidTextRepresentation, "path element \"{}\" is not an integer",
                abbreviate_text(step));
  JsonMembers members = list_json_members(jsonb);
  const std::optional<size_t> index =
      kind == JsonKind::kObject ? find_key_index(members, step) : find_array_index(members, *number);
  Bytes inner_value;
  if (!index) {
    if (path.size() == 1 && edit >= PathEdit::kSet)
      members.insert(kind == JsonKind::kArray && *number < 0 ? members.begin() : members.end(),
                     {std::string(step), new_value});
  } else if (const auto member = members.begin() + static_cast<ptrdiff_t>(*index); path.size() > 1) {
    member->value = inner_value = edit_jsonb_path(member->value, path.subspan(1), edit, new_value);
  } else if (edit == PathEdit::kDelete) {
    members.erase(member);
  } else if (edit <= PathEdit::kSet) {
    member->value = new_value;
  } else if (kind == JsonKind::kArray) {
    members.insert(member + (edit == PathEdit::kInsertAfter ? 1 : 0), {"", new_value});
  } else {
    throw_error(sqlstate::kInvalidParameterValue, "cannot replace existing key");
  }
  return make_jsonb_container(kind, std::move(members));
}

// The fourth argument selects the edit.
template <PathEdit kDefault, PathEdit kIfFalse = kDefault, PathEdit kIfTrue = kDefault>
Value call_jsonb_edit(const Call& call) {
  if (const JsonKind kind = get_json_kind(call.get_bytes(0)); kind < JsonKind::kArray)
    throw_invalid_json_operand("change a path in", kind);
  const std::vector<Value> path = list_elements(TypeId::kText, call.arguments[1]);
  if (path.empty()) return call.arguments[0];
  const PathEdit edit = call.arguments.size() < 4     ? kDefault
                        : call.arguments[3].is_true() ? kIfTrue
                                                      : kIfFalse;
  const Bytes result =
      edit_jsonb_path(call.get_bytes(0), path, edit, call.arguments.size() > 2 ? call.get_bytes(2) : "");
  validate_json(result);  // It may be too deep.
  return call.arena.copy_bytes(result);
}

Bytes strip_jsonb_nulls(std::string_view jsonb) {
  const JsonKind kind = get_json_kind(jsonb);
  if (kind < JsonKind::kArray) return Bytes(jsonb);
  JsonMembers members = list_json_members(jsonb);
  if (kind == JsonKind::kObject)
    std::erase_if(members, [](const JsonMember& member) { return member.value == "null"; });
  std::deque<Bytes> values;
  for (JsonMember& member : members) member.value = values.emplace_back(strip_jsonb_nulls(member.value));
  return make_jsonb_container(kind, std::move(members));
}

Value call_jsonb_strip_nulls(const Call& call) {
  return call.arena.copy_bytes(strip_jsonb_nulls(call.get_bytes(0)));
}

void append_indented_jsonb(std::string_view jsonb, size_t indentation, Bytes& text) {
  const JsonKind kind = get_json_kind(jsonb);
  if (kind < JsonKind::kArray) return check_value_size(text.append(jsonb).size());
  text += jsonb.front();
  const char* separator = "\n";
  for (const JsonMember& member : list_json_members(jsonb)) {
    text.append(std::exchange(separator, ",\n")).append(indentation + 4, ' ');
    if (kind == JsonKind::kObject) text.append(encode_json_string(member.key)).append(": ");
    append_indented_jsonb(member.value, indentation + 4, text);
  }
  check_value_size(text.append("\n").append(indentation, ' ').append(1, jsonb.back()).size());
}

Value call_jsonb_pretty(const Call& call) {
  Bytes text;
  append_indented_jsonb(call.get_bytes(0), 0, text);
  return call.arena.copy_bytes(text);
}

Value call_json_typeof(const Call& call) {
  constexpr std::array kNames{"null", "string", "number", "boolean", "array", "object"};
  return Value::make_bytes(kNames.at(static_cast<size_t>(get_json_kind(call.get_bytes(0)))));
}

JsonMembers require_json_members(const Call& call, JsonKind expected_kind) {
  if (const JsonKind kind = get_json_kind(call.get_bytes(0)); kind != expected_kind)
    throw_invalid_json_operand(expected_kind == JsonKind::kArray ? "get the elements of" : "get the keys of",
                               kind);
  return list_json_members(call.get_bytes(0));
}

Value call_json_array_length(const Call& call) {
  return Value::make_integer(std::ssize(require_json_members(call, JsonKind::kArray)));
}

template <bool kAsText>
Value call_json_elements(const Call& call) {
  std::vector<Value> elements;
  for (const JsonMember& member : require_json_members(call, JsonKind::kArray))
    elements.push_back(make_extracted_value<kAsText>(call, member.value));
  return make_array(TypeId::kText, elements, call.arena);
}

Value call_json_keys(const Call& call) {
  const JsonMembers members = require_json_members(call, JsonKind::kObject);
  std::vector<Value> keys;
  for (const JsonMember& member : members) keys.push_back(Value::make_bytes(member.key));
  return make_array(TypeId::kText, keys, call.arena);
}

template <TypeId kType>
Value make_json_result(const Call& call, const Bytes& json) {
  if (kType == TypeId::kJson) validate_json(json);  // It may be too deep.
  return call.arena.copy_bytes(kType == TypeId::kJson ? json : parse_jsonb(json));
}

template <TypeId kType>
Value call_to_json(const Call& call) {
  return make_json_result<kType>(
      call, convert_to_json(call.get_type(0), call.arguments[0], call.context.time_zone));
}

template <TypeId kType, bool kIsObject>
Value call_json_constructor(const Call& call) {
  if (kIsObject && call.arguments.size() % 2 != 0)
    throw_error(sqlstate::kInvalidParameterValue, "argument list must have even number of elements");
  Bytes json = kIsObject ? "{" : "[";
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const bool is_key = kIsObject && index % 2 == 0;
    if (index > 0) json += kIsObject && !is_key ? " : " : ", ";
    json += (is_key ? convert_to_json_key : convert_to_json)(call.get_type(index), call.arguments[index],
                                                             call.context.time_zone);
    check_value_size(json.size());
  }
  return make_json_result<kType>(call, json += kIsObject ? '}' : ']');
}

constexpr auto kJsonFunctions = std::to_array<FunctionDefinition>({
    {"->(json, text) json", call_json_member<false>},
    {"->(json, int4) json", call_json_member<false>},
    {"->>(json, text) text", call_json_member<true>},
    {"->>(json, int4) text", call_json_member<true>},
    {"#>(json, text[]) json", call_json_path<false>},
    {"#>>(json, text[]) text", call_json_path<true>},
    {"json_extract_path(json, text, text...) json", call_json_path<false>},
    {"json_extract_path_text(json, text, text...) text", call_json_path<true>},
    {"json_typeof(json) text", call_json_typeof},
    {"json_array_length(json) int4", call_json_array_length},
    {"to_json(any) json", call_to_json<TypeId::kJson>, kStable},
    {"json_build_object(any...) json", call_json_constructor<TypeId::kJson, true>, kCalledOnNull | kStable},
    {"json_build_array(any...) json", call_json_constructor<TypeId::kJson, false>, kCalledOnNull | kStable},
    {"json_array_elements(json) json[]", call_json_elements<false>, kReturnsSet},
    {"json_array_elements_text(json) text[]", call_json_elements<true>, kReturnsSet},
    {"json_object_keys(json) text[]", call_json_keys, kReturnsSet},
    {"->(jsonb, text) jsonb", call_json_member<false>},
    {"->(jsonb, int4) jsonb", call_json_member<false>},
    {"->>(jsonb, text) text", call_json_member<true>},
    {"->>(jsonb, int4) text", call_json_member<true>},
    {"#>(jsonb, text[]) jsonb", call_json_path<false>},
    {"#>>(jsonb, text[]) text", call_json_path<true>},
    {"jsonb_extract_path(jsonb, text, text...) jsonb", call_json_path<false>},
    {"jsonb_extract_path_text(jsonb, text, text...) text", call_json_path<true>},
    {"jsonb_typeof(jsonb) text", call_json_typeof},
    {"jsonb_array_length(jsonb) int4", call_json_array_length},
    {"to_jsonb(any) jsonb", call_to_json<TypeId::kJsonb>, kStable},
    {"jsonb_build_object(any...) jsonb", call_json_constructor<TypeId::kJsonb, true>,
     kCalledOnNull | kStable},
    {"jsonb_build_array(any...) jsonb", call_json_constructor<TypeId::kJsonb, false>,
     kCalledOnNull | kStable},
    {"jsonb_array_elements(jsonb) jsonb[]", call_json_elements<false>, kReturnsSet},
    {"jsonb_array_elements_text(jsonb) text[]", call_json_elements<true>, kReturnsSet},
    {"jsonb_object_keys(jsonb) text[]", call_json_keys, kReturnsSet},
    {"array_to_json(anyarray) json", call_to_json<TypeId::kJson>, kStable},
    {"@>(jsonb, jsonb) bool", call_jsonb_containment<0>},
    {"<@(jsonb, jsonb) bool", call_jsonb_containment<1>},
    {"? jsonb_exists(jsonb, text) bool", call_jsonb_existence<false>},
    {"?| jsonb_exists_any(jsonb, text[]) bool", call_jsonb_existence<false>},
    {"?& jsonb_exists_all(jsonb, text[]) bool", call_jsonb_existence<true>},
    {"||(jsonb, jsonb) jsonb", call_jsonb_concatenation},
    {"-(jsonb, text) jsonb", call_jsonb_deletion},
    {"-(jsonb, text[]) jsonb", call_jsonb_deletion},
    {"-(jsonb, int4) jsonb", call_jsonb_deletion},
    {"#-(jsonb, text[]) jsonb", call_jsonb_edit<PathEdit::kDelete>},
    {"jsonb_set(jsonb, text[], jsonb, bool?) jsonb", call_jsonb_edit<PathEdit::kSet, PathEdit::kReplace>},
    {"jsonb_insert(jsonb, text[], jsonb, bool?) jsonb",
     call_jsonb_edit<PathEdit::kInsertBefore, PathEdit::kInsertBefore, PathEdit::kInsertAfter>},
    {"jsonb_strip_nulls(jsonb) jsonb", call_jsonb_strip_nulls},
    {"jsonb_pretty(jsonb) text", call_jsonb_pretty},
});

}  // namespace

std::span<const FunctionDefinition> get_json_functions() { return kJsonFunctions; }

}  // namespace redoguard::sql
