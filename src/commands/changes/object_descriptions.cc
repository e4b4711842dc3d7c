#include "commands/changes/object_descriptions.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "commands/changes/json_descriptions.h"
#include "query/sql/access/access_list.h"
#include "query/sql/catalog/sequence_state.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

// The letter after the zero byte of a catalog key; see the READMEs of query/sql/catalog and query/sql/access.
constexpr char kObjectLetter = 'o';
constexpr char kRoleLetter = 'R';
constexpr char kAccessListLetter = 'A';
constexpr char kDefaultPrivilegesLetter = 'D';
// These rows follow from others, or hold the progress of a statement or a sequence.
constexpr std::string_view kInternalLetters = "iprsNC";

char get_key_letter(ByteSpan key) { return key.size() >= 2 && key[0] == '\0' ? key[1] : '\0'; }

bool is_internal_row(ByteSpan key) {
  return kInternalLetters.find(get_key_letter(key)) != std::string_view::npos;
}

Json describe_sequence(const sql::SequenceDefinition& sequence) {
  return {{"type", describe_type({sql::get_column_type_by_oid(sequence.type_oid)}, {})},
          {"start", std::to_string(sequence.start)},
          {"increment", std::to_string(sequence.increment)},
          {"minimum", std::to_string(sequence.minimum)},
          {"maximum", std::to_string(sequence.maximum)},
          {"cache", std::to_string(sequence.cache_size)},
          {"cycle", sequence.is_cyclic},
          {"initial_value", std::to_string(sequence.initial_value)},
          {"initial_value_used", sequence.is_initial_value_used}};
}

Json describe_domain(const sql::DomainDefinition& domain) {
  Json checks = Json::array();
  for (const sql::CheckDefinition& check : domain.checks) checks.push_back(describe_check(check));
  return omit_defaults(
      {{"base_type",
        describe_type({sql::get_column_type_by_oid(domain.base_type_oid), domain.base_type_modifier}, {})},
       {"not_null", domain.is_not_null},
       {"default", domain.default_value.text},
       {"checks", checks}});
}

Json describe_parameters(const std::vector<sql::FunctionParameter>& parameters) {
  Json objects = Json::array();
  for (const sql::FunctionParameter& parameter : parameters) {
    objects.push_back(omit_defaults({{"name", parameter.name},
                                     {"type", describe_type(parameter.get_type(), parameter.user_type)},
                                     {"input", parameter.is_input},
                                     {"output", parameter.is_output},
                                     {"default", parameter.default_text}}));
  }
  return objects;
}

Json describe_function(const sql::FunctionRecord& function) {
  Json object = omit_defaults({{"parameters", describe_parameters(function.parameters)},
                               {"results", describe_parameters(function.results)},
                               {"returns_set", function.returns_set},
                               {"returns_trigger", function.is_trigger},
                               {"strict", function.is_strict},
                               {"volatile", function.is_volatile},
                               {"security_definer", function.definer_id.has_value()},
                               {"language", function.language},
                               {"body", function.body}});
  if (function.search_path_prefix)
    object["search_path"] = sql::get_search_path(*function.search_path_prefix).schemas;
  return object;
}

Json describe_object_definition(const sql::CatalogObject& object) {
  Json definition = Json::object();
  if (object.name.kind == sql::ObjectKind::kSequence) {
    definition = describe_sequence(sql::decode_record<sql::SequenceDefinition>(object.definition));
  } else if (object.name.kind == sql::ObjectKind::kDomain) {
    definition = describe_domain(sql::decode_record<sql::DomainDefinition>(object.definition));
  } else if (object.name.kind == sql::ObjectKind::kEnum) {
    const auto type = sql::decode_record<sql::EnumType>(object.definition);
    definition["labels"] = Json::array();
    for (const sql::EnumType::Label& label : type.labels) definition["labels"].push_back(label.text);
  } else if (object.name.kind == sql::ObjectKind::kView) {
    const auto view = sql::decode_record<sql::ViewRecord>(object.definition);
    definition = {{"columns", view.column_names}, {"query", view.query}};
    for (const sql::ViewReference& reference : view.references)
      definition["references"].push_back(reference.object.name.get_key());
  } else if (object.name.kind == sql::ObjectKind::kFunction) {
    for (const sql::FunctionRecord& function : sql::decode_overloads(object))
      definition["overloads"].push_back(describe_function(function));
  }
  if (object.comment) definition["comment"] = *object.comment;
  return definition;
}

// Shows that a password has changed. It omits the salt, so it does not allow guessing one.
std::string compute_verifier_digest(const std::string& verifier) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(verifier.data()), verifier.size(), digest.data());
  return absl::BytesToHexString(Bytes(get_object_bytes(digest)));
}

class RowDescriber {
 public:
  explicit RowDescriber(const RoleNameFinder& find_role_name) : find_role_name_(find_role_name) {}

  // Returns `kind`, `name` and `definition`. A row that cannot be decoded keeps its bytes.
  [[nodiscard]] Json describe_row(ByteSpan key, ByteSpan value) const {
    try {
      switch (get_key_letter(key)) {
        case kObjectLetter:
          return describe_object(sql::decode_record<sql::CatalogObject>(value));
        case kRoleLetter:
          return describe_role(sql::decode_record<sql::RoleRecord>(value));
        case kAccessListLetter:
          return describe_access("privileges", sql::decode_record<sql::AccessList>(value));
        case kDefaultPrivilegesLetter:
          return describe_access("default_privileges",
                                 sql::decode_record<sql::DefaultPrivileges>(value).list);
        default:
          return describe_unknown_row(key, value, "unknown kind of catalog key");
      }
    } catch (const sql::SqlError& error) {
      return describe_unknown_row(key, value, error.what());
    }
  }

 private:
  static Json make_description(std::string_view kind, const std::string& name, Json definition) {
    return {{"kind", kind}, {"name", name}, {"definition", std::move(definition)}};
  }

  static Json describe_unknown_row(ByteSpan key, ByteSpan value, std::string_view reason) {
    return make_description("unknown", absl::BytesToHexString(Bytes(key)),
                            {{"value_hex", absl::BytesToHexString(Bytes(value))}, {"reason", reason}});
  }

  static Json describe_object(const sql::CatalogObject& object) {
    // The schema public exists without a row, and has one without a name while it is dropped.
    if (object.name.name.name.empty())
      return make_description("schema", std::string(sql::kPublicSchema), {{"dropped", true}});
    return make_description(sql::get_kind_name(object.name.kind), object.name.name.get_key(),
                            describe_object_definition(object));
  }

  [[nodiscard]] Json describe_role_reference(sql::RoleId role_id) const {
    if (role_id == sql::kAdministratorRoleId) return {};
    if (role_id == sql::kPublicRoleId) return "public";
    return find_role_name_(role_id).value_or(fmt::format("role_id={}", role_id));
  }

  [[nodiscard]] Json describe_role(const sql::RoleRecord& role) const {
    Json definition{{"role_id", std::to_string(role.id)},  {"login", role.can_log_in},
                    {"superuser", role.is_superuser},      {"inherit", role.inherits_privileges},
                    {"createrole", role.can_create_roles}, {"createdb", role.can_create_databases},
                    {"replication", role.can_replicate},   {"bypassrls", role.bypasses_row_security}};
    if (!role.verifier.empty()) definition["verifier_sha256"] = compute_verifier_digest(role.verifier);
    if (role.valid_until)
      definition["valid_until"] =
          sql::format_value(sql::TypeId::kTimestampTz, sql::Value::make_integer(*role.valid_until), {});
    for (const sql::RoleMembership& membership : role.memberships)
      definition["member_of"].push_back(
          {{"role", describe_role_reference(membership.group_id)}, {"admin", membership.has_admin_option}});
    for (const sql::RoleSetting& setting : role.settings)
      definition["settings"][setting.name] = setting.value;
    return make_description("role", role.name, std::move(definition));
  }

  [[nodiscard]] Json describe_access(std::string_view kind, const sql::AccessList& list) const {
    const sql::Securable& object = list.object;
    Json definition{{"on", sql::get_securable_kind_name(object.kind)},
                    {"owner", describe_role_reference(list.owner_id)},
                    {"grants", Json::array()}};
    if (!object.signature.empty()) definition["signature"] = object.signature;
    for (const sql::Grant& grant : list.grants) {
      definition["grants"].push_back({{"role", describe_role_reference(grant.grantee_id)},
                                      {"privileges", sql::list_privilege_keywords(grant.privileges)}});
      if (!grant.column.empty()) definition["grants"].back()["column"] = grant.column;
    }
    return make_description(kind, object.name.name.empty() ? object.name.schema : object.name.get_key(),
                            std::move(definition));
  }

  const RoleNameFinder& find_role_name_;
};

// One change for each key, in the order of their first ones.
std::vector<CatalogRowChange> merge_changes(const std::vector<CatalogRowChange>& changes) {
  std::vector<CatalogRowChange> merged;
  std::map<ByteSpan, size_t> indexes;
  for (const CatalogRowChange& change : changes) {
    if (is_internal_row(change.key)) continue;
    const auto [entry, is_new] = indexes.try_emplace(change.key, merged.size());
    if (is_new) merged.push_back({change.key, change.old_value});
    merged[entry->second].value = change.value;
  }
  std::erase_if(merged, [](const CatalogRowChange& change) { return change.old_value == change.value; });
  return merged;
}

// The definition has only the value at which the sequence began.
void add_sequence_state(TreeStore& store, ByteSpan value, Json& definition) {
  const auto object = sql::decode_record<sql::CatalogObject>(value);
  const auto sequence = sql::decode_record<sql::SequenceDefinition>(object.definition);
  const auto state = sql::find_sequence_state(store, sequence.id);
  definition["last_value"] = std::to_string(state ? state->value : sequence.initial_value);
  definition["is_called"] = state ? state->is_used : sequence.is_initial_value_used;
}

}  // namespace

Json describe_object_changes(const std::vector<CatalogRowChange>& changes,
                             const RoleNameFinder& find_role_name) {
  const RowDescriber describer(find_role_name);
  Json elements = Json::array();
  for (const auto& [key, old_value, value] : merge_changes(changes)) {
    Json element{{"operation", old_value && value ? "alter" : value ? "create" : "drop"}};
    const Json old_row = old_value ? describer.describe_row(key, *old_value) : Json();
    element.update(value ? describer.describe_row(key, *value) : old_row);
    if (!value) element.erase("definition");
    if (old_value && old_row["name"] != element["name"]) element["old_name"] = old_row["name"];
    if (old_value) element["old_definition"] = old_row["definition"];
    elements.push_back(std::move(element));
  }
  return elements;
}

void visit_object_descriptions(TreeStore& store, const std::function<void(const Json&)>& visit_object) {
  std::vector<std::pair<Bytes, Bytes>> rows;
  const Bytes prefix(1, '\0');
  for (TreeCursor cursor(store, kCatalogTree, {prefix, sql::get_prefix_end(prefix)}); cursor.advance_row();) {
    Bytes key(cursor.get_key());
    if (is_internal_row(key)) continue;
    if (const std::optional<ByteSpan> value = cursor.read_value()) rows.emplace_back(std::move(key), *value);
  }
  RoleNameHistory names([&] { return list_role_names(store); });
  const RoleNameFinder find_role_name = std::bind_front(&RoleNameHistory::find_name, &names);
  for (const auto& [key, value] : rows) {
    Json description = RowDescriber(find_role_name).describe_row(key, value);
    if (description["kind"] == "sequence") add_sequence_state(store, value, description["definition"]);
    visit_object(description);
  }
}

void RoleNameHistory::add_transaction(const std::vector<CatalogRowChange>& changes, bool is_committed) {
  uncommitted_names_.clear();
  for (const auto& [key, old_value, value] : changes) {
    if (get_key_letter(key) != kRoleLetter || (!value && !old_value)) continue;
    try {
      auto role = sql::decode_record<sql::RoleRecord>(value ? *value : *old_value);
      (is_committed ? names_ : uncommitted_names_)[role.id] = std::move(role.name);
    } catch (const sql::SqlError&) {
      continue;  // describe_object_changes prints its bytes.
    }
  }
}

std::optional<std::string> RoleNameHistory::find_name(sql::RoleId role_id) {
  if (const auto entry = uncommitted_names_.find(role_id); entry != uncommitted_names_.end())
    return entry->second;
  if (!names_.contains(role_id) && read_stored_names_) names_.merge(std::exchange(read_stored_names_, {})());
  const auto entry = names_.find(role_id);
  return entry == names_.end() ? std::nullopt : std::optional(entry->second);
}

RoleNameHistory::Names list_role_names(TreeStore& store) {
  RoleNameHistory::Names names;
  for (sql::RoleRecord& role : sql::list_roles(store)) names[role.id] = std::move(role.name);
  return names;
}

}  // namespace redoguard
