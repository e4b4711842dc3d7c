#include "query/sql/catalog/sequence_options.h"

#include <absl/strings/str_replace.h>
#include <openssl/sha.h>

#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

void assign_new_id(SequenceDefinition& sequence, const QualifiedName& name, const SequenceSeed& seed) {
  const Bytes input = encode_value(seed) + encode_value(sequence.id) + name.get_key();
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), hash.data());
  sequence.previous_id =
      std::exchange(sequence.id, load_unaligned<uint64_t>(get_object_bytes(hash).data()) | 1);
  sequence.root_branch = seed.branch;
  sequence.initial_limit = sequence.increment > 0 ? sequence.maximum : sequence.minimum;
  sequence.initial_increment = sequence.increment;
}

std::optional<int64_t> read_integer_option(const PgQuery__DefElem* option) {
  if (option == nullptr || option->arg == nullptr) return std::nullopt;
  Arena arena;
  return parse_text_value(TypeId::kBigint, get_option_text(*option->arg), {}, arena).get_integer();
}

int64_t get_type_maximum(TypeId type) { return INT64_MAX >> (64 - 8 * get_type_length(type)); }

void require_valid_option(bool is_valid, std::string_view message) {
  if (!is_valid) throw SqlError(sqlstate::kInvalidParameterValue, std::string(message));
}

void check_sequence_value(const SequenceDefinition& sequence, std::string_view option_name, int64_t value) {
  require_valid_option(value >= sequence.minimum && value <= sequence.maximum,
                       fmt::format("{} value ({}) is outside MINVALUE ({}) and MAXVALUE ({})", option_name,
                                   value, sequence.minimum, sequence.maximum));
}

void apply_sequence_options(SequenceDefinition& sequence, std::optional<TypeId> new_type, NodeList options) {
  const bool is_new = sequence.type_oid == 0;
  const auto get_option = [options](std::string_view name) { return find_option(options, name); };
  if (const PgQuery__DefElem* option = get_option("as"))
    new_type = resolve_type_name(*option->arg->type_name).type.id;
  const TypeId old_type = is_new ? *new_type : get_type_by_oid(sequence.type_oid);
  const TypeId type = new_type.value_or(old_type);
  require_valid_option(is_integer_type(type), "sequence type must be smallint, integer, or bigint");
  sequence.type_oid = get_type_oid(type);
  sequence.increment = read_integer_option(get_option("increment")).value_or(sequence.increment);
  require_valid_option(sequence.increment != 0, "INCREMENT must not be zero");
  const int64_t type_maximum = get_type_maximum(type);
  // A bound that was the limit of the old type becomes that of the new one.
  if (sequence.maximum == get_type_maximum(old_type)) sequence.maximum = type_maximum;
  if (sequence.minimum == -get_type_maximum(old_type) - 1) sequence.minimum = -type_maximum - 1;
  if (is_new || get_option("maxvalue") != nullptr)
    sequence.maximum =
        read_integer_option(get_option("maxvalue")).value_or(sequence.increment > 0 ? type_maximum : -1);
  if (is_new || get_option("minvalue") != nullptr)
    sequence.minimum =
        read_integer_option(get_option("minvalue")).value_or(sequence.increment > 0 ? 1 : -type_maximum - 1);
  require_valid_option(
      is_in_range(type, sequence.minimum) && is_in_range(type, sequence.maximum),
      fmt::format("MINVALUE or MAXVALUE is out of range for sequence data type {}", get_type_name(type)));
  require_valid_option(
      sequence.minimum < sequence.maximum,
      fmt::format("MINVALUE ({}) must be less than MAXVALUE ({})", sequence.minimum, sequence.maximum));
  if (is_new) sequence.start = sequence.increment > 0 ? sequence.minimum : sequence.maximum;
  sequence.start = read_integer_option(get_option("start")).value_or(sequence.start);
  check_sequence_value(sequence, "START", sequence.start);
  sequence.cache_size = read_integer_option(get_option("cache")).value_or(sequence.cache_size);
  require_valid_option(sequence.cache_size > 0, "CACHE must be greater than zero");
  if (const PgQuery__DefElem* option = get_option("cycle"))
    sequence.is_cyclic = get_option_text(*option->arg) == "true";
  if (is_new || get_option("restart") != nullptr) {
    sequence.initial_value = read_integer_option(get_option("restart")).value_or(sequence.start);
    sequence.is_initial_value_used = false;
    check_sequence_value(sequence, "RESTART", sequence.initial_value);
  }
}

}  // namespace

const PgQuery__DefElem* find_option(NodeList options, std::string_view name) {
  const PgQuery__DefElem* found = nullptr;
  for (const Node* option : options) {
    if (option->def_elem->defname != name) continue;
    if (found != nullptr) throw_error(sqlstate::kSyntaxError, "conflicting or redundant options");
    found = option->def_elem;
  }
  return found;
}

CatalogObject make_sequence(const QualifiedName& name, TypeId type, NodeList options,
                            const SequenceSeed& seed) {
  SequenceDefinition sequence{.name = name.name};
  apply_sequence_options(sequence, type, options);
  assign_new_id(sequence, name, seed);
  return {{ObjectKind::kSequence, name}, encode_record(sequence)};
}

void alter_sequence(CatalogObject& object, std::optional<TypeId> type, NodeList options,
                    const SequenceSeed& seed) {
  auto sequence = decode_record<SequenceDefinition>(object.definition);
  apply_sequence_options(sequence, type, options);
  if (find_option(options, "restart") != nullptr) assign_new_id(sequence, object.name.name, seed);
  object.definition = encode_record(sequence);
}

void restart_sequence(CatalogObject& object, std::optional<int64_t> value, bool is_used,
                      const SequenceSeed& seed) {
  auto sequence = decode_record<SequenceDefinition>(object.definition);
  sequence.initial_value = value.value_or(sequence.start);
  sequence.is_initial_value_used = is_used;
  if (sequence.initial_value < sequence.minimum || sequence.initial_value > sequence.maximum) {
    throw_error(sqlstate::kNumericValueOutOfRange,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", sequence.initial_value,
                sequence.name, sequence.minimum, sequence.maximum);
  }
  assign_new_id(sequence, object.name.name, seed);
  object.definition = encode_record(sequence);
}

StoredExpression make_nextval_expression(const CatalogObject& sequence) {
  QualifiedName name = sequence.name.name;
  if (name.schema == kPublicSchema) name.schema.clear();
  return {
      fmt::format("nextval('{}'::regclass)", absl::StrReplaceAll(format_qualified_name(name), {{"'", "''"}})),
      {},
      {{name, sequence}}};
}

}  // namespace redoguard::sql
