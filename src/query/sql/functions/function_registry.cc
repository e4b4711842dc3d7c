#include "query/sql/functions/function_registry.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/base/check.h"

namespace redoguard::sql {
namespace {

// The types of parameters that no value has.
constexpr TypeId kAnyType = TypeId::kUnspecified;
constexpr TypeId kAnyElement = TypeId::kUnknown;
constexpr TypeId kAnyArray = get_array_type(kAnyElement);
constexpr size_t kMaxFunctionArgumentCount = 100;

struct Overload {
  [[nodiscard]] TypeId get_parameter(size_t index) const {
    return parameters[std::min(index, parameters.size() - 1)];
  }

  const FunctionDefinition* definition = nullptr;
  std::vector<TypeId> parameters;
  size_t min_argument_count = 0;
  size_t max_argument_count = 0;
  TypeId result = kAnyType;
};

TypeId parse_signature_type(std::string_view name) {
  if (name.ends_with("[]")) return get_array_type(parse_signature_type(name.substr(0, name.size() - 2)));
  if (name.starts_with("any")) return name == "any" ? kAnyType : name == "anyarray" ? kAnyArray : kAnyElement;
  const std::optional<TypeId> type = find_type_by_internal_name(name);
  REDOGUARD_CHECK(type.has_value(), "type_name={}", name);
  return *type;
}

std::vector<std::string> split_words(std::string_view text) {
  return absl::StrSplit(std::string(text), absl::ByAnyChar(", "), absl::SkipEmpty());
}

using OverloadMap = absl::flat_hash_map<std::string, std::vector<Overload>>;

void add_overloads(const FunctionDefinition& definition, OverloadMap& overloads) {
  const std::string_view signature = definition.signature;
  const size_t list_start = signature.find('(');
  const size_t list_end = signature.find(')');
  Overload overload{.definition = &definition,
                    .result = parse_signature_type(signature.substr(list_end + 2))};
  for (const std::string& word : split_words(signature.substr(list_start + 1, list_end - list_start - 1))) {
    const size_t suffix_offset = word.find_first_of("?.");
    overload.parameters.push_back(parse_signature_type(std::string_view(word).substr(0, suffix_offset)));
    overload.min_argument_count += suffix_offset == std::string::npos ? 1 : 0;
    overload.max_argument_count =
        word.ends_with("...") ? kMaxFunctionArgumentCount : overload.parameters.size();
  }
  for (const std::string& name : split_words(signature.substr(0, list_start)))
    overloads[name].push_back(overload);
}

std::span<const Overload> find_overloads(std::string_view name) {
  static const OverloadMap overloads = [] {
    OverloadMap result;
    for (const auto get_table : {get_session_functions, get_string_functions, get_binary_functions,
                                 get_pattern_functions, get_math_functions, get_datetime_functions,
                                 get_format_functions, get_array_functions, get_json_functions}) {
      for (const FunctionDefinition& definition : get_table()) add_overloads(definition, result);
    }
    return result;
  }();
  const auto found = overloads.find(std::string(name));
  return found == overloads.end() ? std::span<const Overload>() : found->second;
}

// The type for "anyelement": untyped if no argument gives it, and nullopt if they have none in common.
std::optional<Type> resolve_element_type(const Overload& overload, std::span<const Expression> arguments) {
  std::vector<TypeId> types;
  int32_t enum_oid = -1;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Type type = arguments[index].type;
    if (get_element_type(overload.get_parameter(index)) != kAnyElement || is_untyped(type.id)) continue;
    if (is_array_type(type.id) != (overload.get_parameter(index) == kAnyArray)) return std::nullopt;
    types.push_back(get_element_type(type.id));
    if (types.back() == TypeId::kEnum) enum_oid = type.modifier;
  }
  if (types.empty()) return Type{};
  const std::optional<TypeId> type = select_common_type(types);
  return type ? std::optional(Type{*type, enum_oid}) : std::nullopt;
}

bool accepts_arguments(const Overload& overload, std::span<const Expression> arguments) {
  if (arguments.size() < overload.min_argument_count || arguments.size() > overload.max_argument_count)
    return false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const TypeId parameter = overload.get_parameter(index);
    if (!is_untyped(get_element_type(parameter)) &&
        !is_castable(arguments[index].type.id, parameter, CastContext::kImplicit))
      return false;
  }
  return resolve_element_type(overload, arguments).has_value();
}

bool is_preferred_type(TypeId type) {
  return type == TypeId::kText || type == TypeId::kDouble || type == TypeId::kTimestampTz ||
         type == TypeId::kInterval;
}

template <typename Score>
void keep_best_overloads(std::vector<const Overload*>& candidates, const Score& compute_score) {
  const auto best_score = compute_score(std::ranges::max(candidates, {}, compute_score));
  std::erase_if(candidates, [&](const Overload* overload) { return compute_score(overload) != best_score; });
}

// PostgreSQL's manual lists these steps under "Type Conversion".
void narrow_overloads(std::vector<const Overload*>& candidates, std::span<const Expression> arguments) {
  const auto keep_most_matches = [&](auto is_match) {
    keep_best_overloads(candidates, [&](const Overload* overload) {
      size_t count = 0;
      for (size_t index = 0; index < arguments.size(); ++index)
        count += is_match(arguments[index].type.id, overload->get_parameter(index)) ? 1 : 0;
      return count;
    });
  };
  keep_most_matches(
      [](TypeId argument, TypeId parameter) { return !is_untyped(argument) && argument == parameter; });
  keep_most_matches([](TypeId argument, TypeId parameter) {
    return !is_untyped(argument) && (argument == parameter || (is_preferred_type(parameter) &&
                                                               are_in_same_category(argument, parameter)));
  });
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (!is_untyped(arguments[index].type.id)) continue;
    const auto get_type = [index](const Overload* overload) { return overload->get_parameter(index); };
    keep_best_overloads(candidates,
                        [&](const Overload* overload) { return is_string_type(get_type(overload)); });
    if (std::ranges::all_of(
            candidates, [&](TypeId type) { return are_in_same_category(type, get_type(candidates[0])); },
            get_type))
      keep_best_overloads(candidates,
                          [&](const Overload* overload) { return is_preferred_type(get_type(overload)); });
  }
  // Last, an untyped argument is assumed to have the type of the others.
  const auto typed = std::ranges::find_if(
      arguments, [](const Expression& argument) { return !is_untyped(argument.type.id); });
  if (typed == arguments.end()) return;
  keep_most_matches([type = typed->type.id](TypeId argument, TypeId parameter) {
    return is_untyped(argument) && (parameter == type || (parameter == kAnyArray && is_array_type(type)));
  });
}

Expression make_overload_call(TypeCoercer& coercer, const Overload& overload,
                              std::vector<Expression> arguments) {
  Type element_type = resolve_element_type(overload, arguments).value_or(Type{});
  const bool is_polymorphic = std::ranges::count(overload.parameters, kAnyElement, get_element_type) > 0;
  if (is_untyped(element_type.id)) element_type = {TypeId::kText};
  const auto substitute_type = [&](TypeId type) -> Type {
    if (get_element_type(type) != kAnyElement) return {type};
    return {type == kAnyArray ? get_array_type(element_type.id) : element_type.id, element_type.modifier};
  };
  const int flags = overload.definition->flags;
  bool is_stable = (flags & (kStable | kVolatile)) != 0;
  Bytes types;
  for (size_t index = 0; index < arguments.size(); ++index) {
    Type type = substitute_type(overload.get_parameter(index));
    if (type.id == kAnyType)
      type.id = is_untyped(arguments[index].type.id) ? TypeId::kText : arguments[index].type.id;
    arguments[index] = coercer.coerce_expression(std::move(arguments[index]), type);
    types.push_back(static_cast<char>(type.id));
  }
  const TypeId operand_type = is_polymorphic      ? element_type.id
                              : arguments.empty() ? TypeId::kUnknown
                                                  : arguments[0].type.id;
  Expression call =
      make_operation((flags & kCalledOnNull) != 0 ? ExpressionKind::kNullableCall : ExpressionKind::kCall,
                     substitute_type(overload.result), std::move(arguments), operand_type);
  call.function = overload.definition->body;
  call.bytes = std::move(types);
  return (flags & kVolatile) != 0 ? mark_volatile(std::move(call))
                                  : mark_stable_if(is_stable, std::move(call));
}

}  // namespace

bool has_registered_function(std::string_view name, size_t argument_count) {
  return std::ranges::any_of(find_overloads(name), [=](const Overload& overload) {
    return argument_count >= overload.min_argument_count && argument_count <= overload.max_argument_count;
  });
}

bool has_function_flag(std::string_view name, FunctionFlag flag) {
  return std::ranges::any_of(find_overloads(name), [flag](const Overload& overload) {
    return (overload.definition->flags & flag) != 0;
  });
}

std::optional<Expression> make_registered_call(TypeCoercer& coercer, std::string_view name,
                                               std::vector<Expression>& arguments) {
  std::vector<const Overload*> candidates;
  for (const Overload& overload : find_overloads(name)) {
    if (accepts_arguments(overload, arguments)) candidates.push_back(&overload);
  }
  if (candidates.empty()) return std::nullopt;
  if (candidates.size() > 1) narrow_overloads(candidates, arguments);
  if (candidates.size() > 1)
    throw_error(sqlstate::kAmbiguousFunction, "function {} is not unique", describe_call(name, arguments));
  return make_overload_call(coercer, *candidates[0], std::move(arguments));
}

std::string describe_call(std::string_view name, std::span<const Expression> arguments) {
  std::vector<std::string_view> type_names;
  for (const Expression& argument : arguments) type_names.push_back(get_type_name(argument.type.id));
  return fmt::format("{}({})", name, fmt::join(type_names, ", "));
}

}  // namespace redoguard::sql
