// The functions and operators on arrays. Expression::operand_type is the type of the elements.

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "query/sql/functions/function_registry.h"
#include "query/sql/types/array.h"
#include "query/sql/types/key_codec.h"

namespace redoguard::sql {
namespace {

std::vector<Value> list_argument_elements(const Call& call, size_t index) {
  std::vector<Value> elements = list_elements(call.expression.operand_type, call.arguments[index]);
  call.context.add_cost(elements.size() * WorkMeter::kOperandCost);
  return elements;
}

Value make_result_array(const Call& call, std::span<const Value> elements) {
  return make_array(call.expression.operand_type, elements, call.arena);
}

// NULL equals NULL.
bool is_same_element(const Call& call, Value left, Value right) {
  call.context.add_cost(WorkMeter::kOperandCost + right.get_size() / 16);
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  return compare_values(call.expression.operand_type, left, right) == 0;
}

Value call_cardinality(const Call& call) {
  return Value::make_integer(std::ssize(list_argument_elements(call, 0)));
}

// An empty array has no dimension.
template <bool kIsUpper>
Value call_array_bound(const Call& call) {
  if (call.arguments[0].get_size() == 0 || (call.arguments.size() > 1 && call.get_integer(1) != 1)) return {};
  return kIsUpper ? call_cardinality(call) : Value::make_integer(1);
}

Value call_subscript(const Call& call) {
  const std::vector<Value> elements = list_argument_elements(call, 0);
  const int64_t number = call.get_integer(1);
  return number >= 1 && number <= std::ssize(elements) ? elements[number - 1] : Value();
}

Value call_slice(const Call& call) {
  const std::vector<Value> elements = list_argument_elements(call, 0);
  const int64_t end = std::clamp<int64_t>(call.get_integer(2), 0, std::ssize(elements));
  return make_result_array(
      call, std::span(elements).first(end).subspan(std::clamp<int64_t>(call.get_integer(1) - 1, 0, end)));
}

// Each argument is an array or an element.
Value call_array_concatenation(const Call& call) {
  std::vector<Value> elements;
  bool is_null = true;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const bool is_array = is_array_type(call.get_type(index));
    is_null &= is_array && call.arguments[index].is_null();
    std::ranges::copy(is_array ? list_argument_elements(call, index) : std::vector{call.arguments[index]},
                      std::back_inserter(elements));
  }
  return is_null ? Value() : make_result_array(call, elements);
}

Value call_array_position(const Call& call) {
  const std::vector<Value> elements = list_argument_elements(call, 0);
  const auto found = std::ranges::find_if(
      elements, [&](Value element) { return is_same_element(call, element, call.arguments[1]); });
  return found == elements.end() ? Value() : Value::make_integer(found - elements.begin() + 1);
}

// Without a third argument it removes the elements.
Value call_array_replace(const Call& call) {
  if (call.arguments[0].is_null()) return {};
  std::vector<Value> elements;
  for (const Value element : list_argument_elements(call, 0)) {
    const bool is_match = is_same_element(call, element, call.arguments[1]);
    if (!is_match || call.arguments.size() == 3) elements.push_back(is_match ? call.arguments[2] : element);
  }
  return make_result_array(call, elements);
}

Value call_array_to_string(const Call& call) {
  if (call.arguments[0].is_null() || call.arguments[1].is_null()) return {};
  const bool prints_nulls = call.arguments.size() == 3 && !call.arguments[2].is_null();
  Bytes text;
  ByteSpan separator;
  for (const Value element : list_argument_elements(call, 0)) {
    if (element.is_null() && !prints_nulls) continue;
    text.append(std::exchange(separator, call.get_bytes(1)));
    text.append(element.is_null()
                    ? Bytes(call.get_bytes(2))
                    : format_value(call.expression.operand_type, element, call.context.time_zone));
    check_value_size(text.size());
  }
  return call.arena.copy_bytes(text);
}

// Whether the argument with `kIndex` has all or any of the elements of the other one.
template <size_t kIndex, bool kNeedsAll>
Value call_array_containment(const Call& call) {
  const auto make_key = [&call](Value element) {
    Bytes key;
    call.context.add_cost(WorkMeter::kRowCost);
    append_sort_key(call.expression.operand_type, element, {}, key);
    return key;
  };
  absl::flat_hash_set<Bytes> keys;
  for (const Value element : list_argument_elements(call, kIndex)) {
    if (!element.is_null()) keys.insert(make_key(element));
  }
  const bool has_deciding_element =
      std::ranges::any_of(list_argument_elements(call, 1 - kIndex),
                          [&](Value element) { return keys.contains(make_key(element)) != kNeedsAll; });
  return Value::make_boolean(has_deciding_element != kNeedsAll);
}

constexpr auto kArrayFunctions = std::to_array<FunctionDefinition>({
    {"cardinality(anyarray) int4", call_cardinality},
    {"array_length array_upper(anyarray, int4) int4", call_array_bound<true>},
    {"array_lower(anyarray, int4) int4", call_array_bound<false>},
    {"array_ndims(anyarray) int4", call_array_bound<false>},
    {"[](anyarray, int4) anyelement", call_subscript},
    {"[](anyarray, int4, int4) anyarray", call_slice},
    {"array_cat ||(anyarray, anyarray) anyarray", call_array_concatenation, kCalledOnNull},
    {"array_append ||(anyarray, anyelement) anyarray", call_array_concatenation, kCalledOnNull},
    {"array_prepend ||(anyelement, anyarray) anyarray", call_array_concatenation, kCalledOnNull},
    {"array_position(anyarray, anyelement) int4", call_array_position, kCalledOnNull},
    {"array_remove(anyarray, anyelement) anyarray", call_array_replace, kCalledOnNull},
    {"array_replace(anyarray, anyelement, anyelement) anyarray", call_array_replace, kCalledOnNull},
    {"array_to_string(anyarray, text, text?) text", call_array_to_string, kCalledOnNull | kStable},
    {"@>(anyarray, anyarray) bool", call_array_containment<0, true>},
    {"<@(anyarray, anyarray) bool", call_array_containment<1, true>},
    {"&&(anyarray, anyarray) bool", call_array_containment<0, false>},
});

}  // namespace

std::span<const FunctionDefinition> get_array_functions() { return kArrayFunctions; }

}  // namespace redoguard::sql
