#include "query/sql/functions/aggregates.h"

#include <algorithm>
#include <cmath>

#include "query/sql/functions/json_conversion.h"
#include "query/sql/functions/operators.h"
#include "query/sql/types/array.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/key_codec.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

using MemoryResource = std::pmr::memory_resource;

// A copy of a value of any type.
class RetainedValue {
 public:
  explicit RetainedValue(MemoryResource& memory) : bytes_(&memory) {}

  void assign_value(Value value) {
    value_ = value.get_size() == 0 ? value : Value::make_bytes(bytes_.assign(value.get_bytes()));
  }
  [[nodiscard]] Value get_value() const { return value_; }

 private:
  Value value_;
  std::pmr::string bytes_;
};

class CountAccumulator final : public Accumulator {
 public:
  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    count_ += arguments[0].is_null() ? 0 : 1;
  }
  bool remove_values(std::span<const Value> arguments) override {
    count_ -= arguments[0].is_null() ? 0 : 1;
    return true;
  }
  Value compute_result(const AggregateCall& /*call*/, Arena& /*arena*/) const override {
    return Value::make_integer(count_);
  }

 private:
  int64_t count_ = 0;
};

Value finish_numeric_sum(const AggregateCall& call, ByteSpan sum, int64_t count, Arena& arena) {
  if (get_aggregate_function(call.expression) == AggregateFunction::kSum) return arena.copy_bytes(sum);
  return arena.copy_bytes(divide_numerics(sum, make_numeric(count)));
}

// sum and avg.
class IntegerSumAccumulator final : public Accumulator {
 public:
  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    sum_ += arguments[0].get_integer();
    ++count_;
  }
  bool remove_values(std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return true;
    sum_ -= arguments[0].get_integer();
    --count_;
    return true;
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    if (count_ == 0) return {};
    if (get_aggregate_function(call.expression) != AggregateFunction::kSum ||
        call.expression.operand_type == TypeId::kBigint)
      return finish_numeric_sum(call, make_numeric(sum_), count_, arena);
    if (sum_ != static_cast<int64_t>(sum_)) throw_out_of_range(TypeId::kBigint);
    return Value::make_integer(static_cast<int64_t>(sum_));
  }

 private:
  int64_t count_ = 0;
  __int128_t sum_ = 0;
};

// A sum has the greatest scale of its values, which it keeps after a subtraction.
class ScaleCounter {
 public:
  void add_value(ByteSpan numeric) {
    const int scale = get_numeric_scale(numeric);
    if (scale > max_scale_) count_ = 0;
    max_scale_ = std::max(max_scale_, scale);
    count_ += scale == max_scale_ ? 1 : 0;
  }
  // Returns false if no other value has the greatest scale.
  bool remove_value(ByteSpan numeric) { return get_numeric_scale(numeric) < max_scale_ || --count_ > 0; }

 private:
  int max_scale_ = 0;
  int64_t count_ = 0;  // Of the values with that scale.
};

class NumericSumAccumulator final : public Accumulator {
 public:
  explicit NumericSumAccumulator(MemoryResource& memory) : sum_(&memory) {}

  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    const ByteSpan value = arguments[0].get_bytes();
    sum_.assign(count_++ == 0 ? Bytes(value) : add_numerics(sum_, value));
    scales_.add_value(value);
  }
  bool remove_values(std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return true;
    const ByteSpan value = arguments[0].get_bytes();
    sum_.assign(subtract_numerics(sum_, value));
    --count_;
    return scales_.remove_value(value);
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    return count_ == 0 ? Value() : finish_numeric_sum(call, sum_, count_, arena);
  }

 private:
  int64_t count_ = 0;
  ScaleCounter scales_;
  std::pmr::string sum_;
};

// variance and stddev.
class NumericVarianceAccumulator final : public Accumulator {
 public:
  explicit NumericVarianceAccumulator(MemoryResource& memory)
      : sum_(make_numeric(0), &memory), square_sum_(make_numeric(0), &memory) {}

  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    const ByteSpan value = arguments[0].get_bytes();
    sum_.assign(add_numerics(sum_, value));
    square_sum_.assign(add_numerics(square_sum_, multiply_numerics(value, value)));
    ++count_;
    scales_.add_value(value);
  }
  bool remove_values(std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return true;
    const ByteSpan value = arguments[0].get_bytes();
    sum_.assign(subtract_numerics(sum_, value));
    square_sum_.assign(subtract_numerics(square_sum_, multiply_numerics(value, value)));
    --count_;
    return scales_.remove_value(value);
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    using enum AggregateFunction;
    const AggregateFunction function = get_aggregate_function(call.expression);
    const int64_t divisor = count_ - (function == kSampleVariance || function == kSampleDeviation ? 1 : 0);
    if (divisor <= 0) return {};
    const Bytes numerator = subtract_numerics(multiply_numerics(make_numeric(count_), square_sum_),
                                              multiply_numerics(sum_, sum_));
    if (compare_numerics(numerator, make_numeric(0)) == 0) return arena.copy_bytes(make_numeric(0));
    const Bytes variance = divide_numerics(numerator, make_numeric(__int128_t{count_} * divisor));
    return arena.copy_bytes(
        function < kSampleDeviation ? variance : compute_numeric_root(variance, get_numeric_scale(variance)));
  }

 private:
  int64_t count_ = 0;
  ScaleCounter scales_;
  std::pmr::string sum_;
  std::pmr::string square_sum_;
};

class IntervalSumAccumulator final : public Accumulator {
 public:
  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    sum_ = add_intervals(sum_, decode_interval(arguments[0].get_bytes()));
    ++count_;
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    if (count_ == 0) return {};
    const bool is_sum = get_aggregate_function(call.expression) == AggregateFunction::kSum;
    return arena.copy_bytes(
        encode_interval(is_sum ? sum_ : divide_interval(sum_, static_cast<double>(count_))));
  }

 private:
  int64_t count_ = 0;
  Interval sum_;
};

// sum, avg and the measures of dispersion, with PostgreSQL's order of operations (Youngs and Cramer).
class FloatAccumulator final : public Accumulator {
 public:
  void add_values(const AggregateCall& call, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    const double value = get_float(arguments[0]);
    double sum = sum_ + value;
    if (call.expression.type.id == TypeId::kReal) sum = static_cast<float>(sum);
    sum_ = check_float_result(sum, std::isinf(sum_) || std::isinf(value), true);
    count_ += 1;
    const double difference = value * count_ - sum_;
    squares_ += count_ > 1 ? difference * difference / (count_ * (count_ - 1)) : difference;
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    using enum AggregateFunction;
    const AggregateFunction function = get_aggregate_function(call.expression);
    const double divisor = count_ - (function == kSampleVariance || function == kSampleDeviation ? 1 : 0);
    if (divisor <= 0) return {};
    const double result = function == kSum       ? sum_
                          : function == kAverage ? sum_ / divisor
                                                 : squares_ / divisor;
    return make_float(call.expression.type.id, function >= kSampleDeviation ? std::sqrt(result) : result,
                      arena);
  }

 private:
  double count_ = 0;
  double sum_ = 0;
  double squares_ = 0;
};

// min, max, bool_and and bool_or.
class ExtremumAccumulator final : public Accumulator {
 public:
  explicit ExtremumAccumulator(MemoryResource& memory) : extremum_(memory) {}

  void add_values(const AggregateCall& call, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    const TypeId type = call.expression.operand_type;
    const int direction = get_aggregate_function(call.expression) == AggregateFunction::kMaximum ? 1 : -1;
    // Of equal values, PostgreSQL keeps the first char and the last numeric or interval.
    const int min_order = type == TypeId::kNumeric || type == TypeId::kInterval ? 0 : 1;
    const Value current = extremum_.get_value();
    if (current.is_null() || compare_values(type, arguments[0], current) * direction >= min_order)
      extremum_.assign_value(arguments[0]);
  }
  Value compute_result(const AggregateCall& /*call*/, Arena& /*arena*/) const override {
    return extremum_.get_value();
  }

 private:
  RetainedValue extremum_;
};

class ArrayAccumulator final : public Accumulator {
 public:
  explicit ArrayAccumulator(MemoryResource& memory) : elements_(&memory) {}

  void add_values(const AggregateCall& call, std::span<const Value> arguments) override {
    Bytes element;
    append_encoded_value(call.expression.operand_type, arguments[0], element);
    check_value_size(elements_.append(element).size());
  }
  Value compute_result(const AggregateCall& /*call*/, Arena& /*arena*/) const override {
    return elements_.empty() ? Value() : Value::make_bytes(elements_);
  }

 private:
  std::pmr::string elements_;
};

class StringAccumulator final : public Accumulator {
 public:
  explicit StringAccumulator(MemoryResource& memory) : text_(&memory) {}

  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    if (std::exchange(has_value_, true)) text_.append(arguments[1].get_bytes());
    check_value_size(text_.append(arguments[0].get_bytes()).size());
  }
  Value compute_result(const AggregateCall& /*call*/, Arena& /*arena*/) const override {
    return has_value_ ? Value::make_bytes(text_) : Value();
  }

 private:
  bool has_value_ = false;
  std::pmr::string text_;
};

class JsonAccumulator final : public Accumulator {
 public:
  explicit JsonAccumulator(MemoryResource& memory) : members_(&memory) {}

  void add_values(const AggregateCall& call, std::span<const Value> arguments) override {
    const TypeId type = call.expression.arguments.back().type.id;
    if (!members_.empty())
      members_.append(arguments.size() == 1 && is_array_type(type) && !arguments[0].is_null() ? ", \n "
                                                                                              : ", ");
    if (arguments.size() == 2)
      members_.append(convert_to_json_key(call.expression.operand_type, arguments[0], call.context.time_zone))
          .append(" : ");
    check_value_size(members_.append(convert_to_json(type, arguments.back(), call.context.time_zone)).size());
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    if (members_.empty()) return {};
    const Bytes text = call.expression.arguments.size() == 1 ? fmt::format("[{}]", ByteSpan(members_))
                                                             : fmt::format("{{ {} }}", ByteSpan(members_));
    return parse_text_value(call.expression.type.id, arena.copy_bytes(text).get_bytes(), {}, arena);
  }

 private:
  std::pmr::string members_;
};

// The second argument is the fraction, which is equal for all rows.
class PercentileAccumulator final : public Accumulator {
 public:
  explicit PercentileAccumulator(MemoryResource& memory) : values_(&memory), fraction_(memory) {}

  void add_values(const AggregateCall& /*call*/, std::span<const Value> arguments) override {
    fraction_.assign_value(arguments[1]);
    Value value = arguments[0];
    if (value.is_null()) return;
    if (value.get_size() != 0) {
      const ByteSpan bytes = value.get_bytes();
      char* data = static_cast<char*>(values_.get_allocator().resource()->allocate(bytes.size() + 1, 1));
      value = Value::make_bytes({data, bytes.copy(data, bytes.size())});
    }
    values_.push_back(value);
  }
  Value compute_result(const AggregateCall& call, Arena& arena) const override {
    if (fraction_.get_value().is_null()) return {};
    const double fraction = get_float(fraction_.get_value());
    if (!(fraction >= 0 && fraction <= 1))
      throw_error(sqlstate::kNumericValueOutOfRange, "percentile value {} is not between 0 and 1", fraction);
    if (values_.empty()) return {};
    if (get_aggregate_function(call.expression) == AggregateFunction::kContinuousPercentile) {
      const double rank = fraction * static_cast<double>(values_.size() - 1);
      const double lower = get_float(values_[static_cast<size_t>(rank)]);
      const double upper = get_float(values_[static_cast<size_t>(std::ceil(rank))]);
      const double weight = rank - std::floor(rank);
      return make_float(TypeId::kDouble, weight == 0 ? lower : lower + weight * (upper - lower), arena);
    }
    const auto position = static_cast<size_t>(std::ceil(fraction * static_cast<double>(values_.size())));
    return values_[std::max<size_t>(position, 1) - 1];
  }

 private:
  std::pmr::vector<Value> values_;
  RetainedValue fraction_;
};

class ModeAccumulator final : public Accumulator {
 public:
  explicit ModeAccumulator(MemoryResource& memory) : mode_(memory), current_(memory) {}

  void add_values(const AggregateCall& call, std::span<const Value> arguments) override {
    if (arguments[0].is_null()) return;
    if (current_count_ == 0 ||
        compare_values(call.expression.operand_type, arguments[0], current_.get_value()) != 0) {
      current_.assign_value(arguments[0]);
      current_count_ = 0;
    }
    if (++current_count_ <= mode_count_) return;
    mode_count_ = current_count_;
    mode_.assign_value(current_.get_value());
  }
  Value compute_result(const AggregateCall& /*call*/, Arena& /*arena*/) const override {
    return mode_.get_value();
  }

 private:
  RetainedValue mode_;
  RetainedValue current_;
  int64_t mode_count_ = 0;
  int64_t current_count_ = 0;
};

[[noreturn]] void throw_undefined_aggregate(std::string_view name, std::span<const Expression> arguments) {
  std::vector<std::string_view> type_names;
  for (const Expression& argument : arguments) type_names.push_back(get_type_name(argument.type.id));
  throw_error(sqlstate::kUndefinedFunction, "function {}({}) does not exist", name,
              fmt::join(type_names, ", "));
}

// Converts `arguments` to the parameter types of the function, and returns its result type.
Type resolve_aggregate(TypeCoercer& coercer, std::string_view name, std::span<Expression> arguments) {
  const AggregateFunction function = *find_aggregate_function(name);
  const TypeId type = arguments[0].type.id;
  const auto coerce_argument = [&](size_t index, TypeId target,
                                   CastContext context = CastContext::kImplicit) {
    if (!is_castable(arguments[index].type.id, target, context)) throw_undefined_aggregate(name, arguments);
    arguments[index] = coercer.coerce_expression(std::move(arguments[index]), {target}, context);
    return arguments[index].type;
  };
  const bool needs_type = function == AggregateFunction::kSum || function == AggregateFunction::kAverage ||
                          function == AggregateFunction::kArray;
  if (needs_type && is_untyped(type))
    throw_error(sqlstate::kAmbiguousFunction, "function {}(unknown) is not unique", name);
  switch (function) {
    case AggregateFunction::kCount:
      return {TypeId::kBigint};
    case AggregateFunction::kSum:
    case AggregateFunction::kAverage:
      if (type == TypeId::kInterval) return {type};
      if (is_float_type(type)) return {function == AggregateFunction::kSum ? type : TypeId::kDouble};
      if (!is_number_type(type)) throw_undefined_aggregate(name, arguments);
      return {function == AggregateFunction::kSum && type < TypeId::kBigint ? TypeId::kBigint
                                                                            : TypeId::kNumeric};
    case AggregateFunction::kMinimum:
    case AggregateFunction::kMaximum:
      if (name != "min" && name != "max") return coerce_argument(0, TypeId::kBoolean);
      if (type == TypeId::kBoolean || type == TypeId::kBytea || type == TypeId::kUuid || is_json_type(type))
        throw_undefined_aggregate(name, arguments);
      return remove_type_limit(coerce_argument(0, resolve_comparison_type("<", type, type)));
    case AggregateFunction::kSampleVariance:
    case AggregateFunction::kPopulationVariance:
    case AggregateFunction::kSampleDeviation:
    case AggregateFunction::kPopulationDeviation:
      return coerce_argument(
          0, is_number_type(type) && !is_float_type(type) ? TypeId::kNumeric : TypeId::kDouble);
    case AggregateFunction::kJsonArray:
    case AggregateFunction::kJsonObject:
      for (size_t index = 0; index < arguments.size(); ++index) {
        if (is_untyped(arguments[index].type.id)) coerce_argument(index, TypeId::kText);
      }
      return {name.starts_with("jsonb") ? TypeId::kJsonb : TypeId::kJson};
    case AggregateFunction::kArray:
      if (is_array_type(type)) throw_multidimensional_array();
      return {get_array_type(type), remove_type_limit(arguments[0].type).modifier};
    case AggregateFunction::kString:
      coerce_argument(0, type == TypeId::kBytea ? type : TypeId::kText);
      return {coerce_argument(1, arguments[0].type.id).id};
    case AggregateFunction::kContinuousPercentile:
      if (type == TypeId::kInterval) throw_unsupported("percentile_cont of intervals");
      coerce_argument(0, TypeId::kDouble);
      [[fallthrough]];
    case AggregateFunction::kDiscretePercentile:
      if (is_array_type(arguments[1].type.id))
        throw_unsupported(fmt::format("{} of several fractions", name));
      coerce_argument(1, TypeId::kDouble);
      [[fallthrough]];
    default:
      return remove_type_limit(arguments[0].type);
  }
}

}  // namespace

Type remove_type_limit(Type type) {
  const TypeId id = get_element_type(type.id);
  const bool has_limit = is_number_type(id) || is_string_type(id) || is_datetime_type(id) ||
                         id == TypeId::kInterval || id == TypeId::kTime;
  return {type.id, has_limit ? -1 : type.modifier};
}

std::optional<AggregateFunction> find_aggregate_function(std::string_view name) {
  using enum AggregateFunction;
  constexpr std::pair<std::string_view, AggregateFunction> kFunctions[] = {
      {"count", kCount},
      {"sum", kSum},
      {"avg", kAverage},
      {"min", kMinimum},
      {"bool_and", kMinimum},
      {"every", kMinimum},
      {"max", kMaximum},
      {"bool_or", kMaximum},
      {"variance", kSampleVariance},
      {"var_samp", kSampleVariance},
      {"var_pop", kPopulationVariance},
      {"stddev", kSampleDeviation},
      {"stddev_samp", kSampleDeviation},
      {"stddev_pop", kPopulationDeviation},
      {"array_agg", kArray},
      {"string_agg", kString},
      {"json_agg", kJsonArray},
      {"jsonb_agg", kJsonArray},
      {"json_object_agg", kJsonObject},
      {"jsonb_object_agg", kJsonObject},
      {"percentile_disc", kDiscretePercentile},
      {"percentile_cont", kContinuousPercentile},
      {"mode", kMode}};
  for (const auto& [function_name, function] : kFunctions) {
    if (function_name == name) return function;
  }
  return std::nullopt;
}

Expression make_aggregate_call(TypeCoercer& coercer, std::string_view name,
                               std::vector<Expression> arguments) {
  const AggregateFunction function = *find_aggregate_function(name);
  const bool is_binary = function == AggregateFunction::kString ||
                         function == AggregateFunction::kJsonObject ||
                         function == AggregateFunction::kDiscretePercentile ||
                         function == AggregateFunction::kContinuousPercentile;
  if (arguments.size() != (is_binary ? 2 : 1)) throw_undefined_aggregate(name, arguments);
  const Type type = resolve_aggregate(coercer, name, arguments);
  const TypeId operand_type = arguments[0].type.id;
  return make_operation(ExpressionKind::kAggregate, type, std::move(arguments), operand_type,
                        static_cast<int64_t>(function));
}

Accumulator* create_accumulator(const Expression& call, std::pmr::memory_resource& memory) {
  std::pmr::polymorphic_allocator<> allocator(&memory);
  switch (get_aggregate_function(call)) {
    case AggregateFunction::kCount:
      return allocator.new_object<CountAccumulator>();
    case AggregateFunction::kSum:
    case AggregateFunction::kAverage:
      if (call.operand_type == TypeId::kNumeric) return allocator.new_object<NumericSumAccumulator>(memory);
      if (call.operand_type == TypeId::kInterval) return allocator.new_object<IntervalSumAccumulator>();
      if (is_integer_type(call.operand_type)) return allocator.new_object<IntegerSumAccumulator>();
      [[fallthrough]];
    case AggregateFunction::kSampleVariance:
    case AggregateFunction::kPopulationVariance:
    case AggregateFunction::kSampleDeviation:
    case AggregateFunction::kPopulationDeviation:
      if (call.operand_type == TypeId::kNumeric)
        return allocator.new_object<NumericVarianceAccumulator>(memory);
      return allocator.new_object<FloatAccumulator>();
    case AggregateFunction::kJsonArray:
    case AggregateFunction::kJsonObject:
      return allocator.new_object<JsonAccumulator>(memory);
    case AggregateFunction::kMinimum:
    case AggregateFunction::kMaximum:
      return allocator.new_object<ExtremumAccumulator>(memory);
    case AggregateFunction::kArray:
      return allocator.new_object<ArrayAccumulator>(memory);
    case AggregateFunction::kString:
      return allocator.new_object<StringAccumulator>(memory);
    case AggregateFunction::kDiscretePercentile:
    case AggregateFunction::kContinuousPercentile:
      return allocator.new_object<PercentileAccumulator>(memory);
    default:
      return allocator.new_object<ModeAccumulator>(memory);
  }
}

}  // namespace redoguard::sql
