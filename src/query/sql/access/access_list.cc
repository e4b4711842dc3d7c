#include "query/sql/access/access_list.h"

#include <openssl/sha.h>

#include <algorithm>

#include "query/sql/catalog/catalog.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

constexpr ByteSpan kAccessListPrefix("\0A", 2);
constexpr ByteSpan kDefaultPrivilegesPrefix("\0D", 2);
constexpr ByteSpan kCreatorKey("\0C", 2);

// These two are indexed by the bit of a privilege.
constexpr std::string_view kPrivilegeLetters = "arwdDxtXUCTc";
constexpr auto kPrivilegeKeywords =
    std::to_array<std::string_view>({"insert", "select", "update", "delete", "truncate", "references",
                                     "trigger", "execute", "usage", "create", "temporary", "connect"});

// A signature can exceed the size of a key, so the key has its hash.
Bytes make_access_list_key(const Securable& object) {
  constexpr std::string_view kLetters = "rrrftnd";
  Bytes key = Bytes(kAccessListPrefix).append(1, kLetters.at(static_cast<size_t>(object.kind)));
  key.append(object.name.get_key());
  if (object.signature.empty()) return key;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(object.signature.data()), object.signature.size(),
         hash.data());
  return key.append(1, '\0').append(get_object_bytes(hash));
}

Bytes make_default_privileges_key(const AccessList& list) {
  return Bytes(kDefaultPrivilegesPrefix)
      .append(get_object_bytes(list.owner_id))
      .append(1, static_cast<char>(list.object.kind))
      .append(list.object.name.schema);
}

DefaultPrivileges make_initial_defaults(RoleId owner_id, SecurableKind kind, const std::string& schema) {
  DefaultPrivileges defaults{make_initial_access_list({kind, {schema, {}}}, owner_id)};
  if (!schema.empty()) defaults.list.grants.clear();
  return defaults;
}

template <typename Record>
std::vector<Record> list_access_rows(TreeStore& store, ByteSpan key_prefix) {
  std::vector<Record> records;
  const Bytes prefix(key_prefix);
  for (TreeCursor cursor(store, kCatalogTree, {prefix, get_prefix_end(prefix)}); cursor.advance_row();) {
    add_current_cost(WorkMeter::kRowCost);
    if (const std::optional<ByteSpan> value = cursor.read_value())
      records.push_back(decode_record<Record>(*value));
  }
  return records;
}

void erase_row_if_present(TreeStore& store, ByteSpan key) {
  if (store.find_value(kCatalogTree, key)) store.erase_derived_row(kCatalogTree, key);
}

void write_access_list(TreeStore& store, const AccessList& list) {
  const Bytes key = make_access_list_key(list.object);
  if (list == make_initial_access_list(list.object, kAdministratorRoleId)) {
    erase_row_if_present(store, key);
  } else {
    put_derived_row(store, key, encode_record(list));
  }
}

void create_access_list(TreeStore& store, const Securable& object) {
  const RoleId owner_id = read_creator_id(store);
  require_existing_role(store, owner_id);
  const SecurableKind kind = object.kind == SecurableKind::kView ? SecurableKind::kTable : object.kind;
  AccessList list = read_default_privileges(store, owner_id, kind, {}).list;
  list.object = object;
  if (!object.name.schema.empty()) {
    const DefaultPrivileges defaults = read_default_privileges(store, owner_id, kind, object.name.schema);
    for (const Grant& grant : defaults.list.grants) list.grant_privileges(grant);
  }
  write_access_list(store, list);
}

void remove_access_list(TreeStore& store, const Securable& object) {
  erase_row_if_present(store, make_access_list_key(object));
  if (object.kind != SecurableKind::kSchema) return;
  for (const DefaultPrivileges& defaults : list_default_privileges(store)) {
    if (defaults.list.object.name.schema == object.name.name) erase_default_privileges(store, defaults);
  }
}

void move_access_list(TreeStore& store, AccessList list, const Securable& new_object) {
  if (list.object != new_object) erase_row_if_present(store, make_access_list_key(list.object));
  list.object = new_object;
  write_access_list(store, list);
}

Securable make_table_securable(const TableRecord& record) {
  return {SecurableKind::kTable, record.definition.get_object_name().name};
}

PrivilegeSet get_predefined_privileges(SecurableKind kind, const RoleRights& rights) {
  const bool can_read = rights.has_privileges_of(kReadAllDataRoleId);
  const bool can_write = rights.has_privileges_of(kWriteAllDataRoleId);
  if (kind == SecurableKind::kSchema) return can_read || can_write ? privilege::kUsage : 0;
  if (kind > SecurableKind::kSequence) return 0;
  const unsigned write_privileges = privilege::kInsert | privilege::kUpdate | privilege::kDelete;
  return ((can_read ? privilege::kSelect : 0U) | (can_write ? write_privileges : 0U)) &
         get_all_privileges(kind);
}

}  // namespace

void AccessList::grant_privileges(const Grant& grant) {
  const auto found = std::ranges::find_if(grants, [&](const Grant& other) {
    return other.grantee_id == grant.grantee_id && other.column == grant.column;
  });
  if (found != grants.end()) {
    found->privileges |= grant.privileges;
  } else if (grant.privileges != 0) {
    grants.push_back(grant);
  }
}

void AccessList::revoke_privileges(const Grant& grant) {
  for (Grant& other : grants) {
    if (other.grantee_id == grant.grantee_id && (grant.column.empty() || other.column == grant.column))
      other.privileges &= static_cast<PrivilegeSet>(~grant.privileges);
  }
  std::erase_if(grants, [](const Grant& other) { return other.privileges == 0; });
}

PrivilegeSet AccessList::get_privileges(const RoleRights& rights, std::string_view column) const {
  if (rights.is_superuser) return get_all_privileges(object.kind);
  PrivilegeSet privileges = get_predefined_privileges(object.kind, rights);
  for (const Grant& grant : grants) {
    if ((grant.column.empty() || grant.column == column) && rights.has_privileges_of(grant.grantee_id))
      privileges |= grant.privileges;
  }
  return privileges;
}

PrivilegeSet AccessList::get_any_column_privileges(const RoleRights& rights) const {
  PrivilegeSet privileges = get_privileges(rights);
  for (const Grant& grant : grants) {
    if (rights.has_privileges_of(grant.grantee_id)) privileges |= grant.privileges;
  }
  return privileges;
}

PrivilegeSet get_all_privileges(SecurableKind kind) {
  switch (kind) {
    case SecurableKind::kTable:
    case SecurableKind::kView:
      return privilege::kOnColumns | privilege::kDelete | privilege::kTruncate | privilege::kTrigger;
    case SecurableKind::kSequence:
      return privilege::kSelect | privilege::kUpdate | privilege::kUsage;
    case SecurableKind::kFunction:
      return privilege::kExecute;
    case SecurableKind::kType:
      return privilege::kUsage;
    case SecurableKind::kSchema:
      return privilege::kUsage | privilege::kCreate;
    case SecurableKind::kDatabase:
      return privilege::kCreate | privilege::kTemporary | privilege::kConnect;
  }
  return 0;
}

std::string_view get_securable_kind_name(SecurableKind kind) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"table", "view", "sequence", "function", "type", "schema", "database"});
  return kNames.at(static_cast<size_t>(kind));
}

PrivilegeSet find_privilege(std::string_view keyword) {
  const auto* found = std::ranges::find(kPrivilegeKeywords, keyword == "temp" ? "temporary" : keyword);
  return found == kPrivilegeKeywords.end() ? 0
                                           : 1U << static_cast<size_t>(found - kPrivilegeKeywords.begin());
}

std::vector<std::string_view> list_privilege_keywords(PrivilegeSet privileges) {
  std::vector<std::string_view> keywords;
  for (size_t bit = 0; bit < kPrivilegeKeywords.size(); ++bit) {
    if ((privileges & (1U << bit)) != 0) keywords.push_back(kPrivilegeKeywords.at(bit));
  }
  return keywords;
}

std::string format_privilege_letters(PrivilegeSet privileges) {
  std::string letters;
  for (size_t bit = 0; bit < kPrivilegeLetters.size(); ++bit) {
    if ((privileges & (1U << bit)) != 0) letters += kPrivilegeLetters[bit];
  }
  return letters;
}

std::optional<Securable> find_securable(const ObjectName& name) {
  switch (name.kind) {
    case ObjectKind::kSchema:
      return make_schema_securable(name.name.name);
    case ObjectKind::kTable:
      return Securable{SecurableKind::kTable, name.name};
    case ObjectKind::kSequence:
      return Securable{SecurableKind::kSequence, name.name};
    case ObjectKind::kView:
      return Securable{SecurableKind::kView, name.name};
    case ObjectKind::kEnum:
    case ObjectKind::kDomain:
      return Securable{SecurableKind::kType, name.name};
    default:
      return std::nullopt;
  }
}

Securable make_function_securable(const QualifiedName& name, const FunctionRecord& record) {
  Securable function{SecurableKind::kFunction, name};
  for (const FunctionParameter* input : record.list_inputs())
    function.signature += fmt::format("{}:{} ", input->type_oid, input->type_modifier);
  return function;
}

std::vector<Securable> list_securables(const CatalogObject& object) {
  std::vector<Securable> securables;
  if (object.name.kind == ObjectKind::kFunction) {
    for (const FunctionRecord& record : decode_overloads(object))
      securables.push_back(make_function_securable(object.name.name, record));
  } else if (std::optional<Securable> securable = find_securable(object.name)) {
    securables.push_back(std::move(*securable));
  }
  return securables;
}

AccessList make_initial_access_list(const Securable& object, RoleId owner_id) {
  AccessList list{object, owner_id};
  const Grant owner_grant{owner_id, {}, get_all_privileges(object.kind)};
  if (object == make_schema_securable(std::string(kPublicSchema))) {
    list.grants = {owner_grant, {kPublicRoleId, {}, privilege::kUsage}};
  } else if (object.kind == SecurableKind::kFunction || object.kind == SecurableKind::kType) {
    list.grants = {{kPublicRoleId, {}, owner_grant.privileges}, owner_grant};
  } else if (object.kind == SecurableKind::kDatabase) {
    list.grants = {{kPublicRoleId, {}, privilege::kTemporary | privilege::kConnect}, owner_grant};
  } else {
    list.grants = {owner_grant};
  }
  return list;
}

AccessList read_access_list(TreeStore& store, const Securable& object) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, make_access_list_key(object));
  return value ? decode_record<AccessList>(*value) : make_initial_access_list(object, kAdministratorRoleId);
}

std::vector<AccessList> list_access_lists(TreeStore& store) {
  return list_access_rows<AccessList>(store, kAccessListPrefix);
}

void store_access_list(TreeStore& store, const AccessList& list) {
  write_access_list(store, list);
  store.bump_catalog_version_id();
}

DefaultPrivileges read_default_privileges(TreeStore& store, RoleId owner_id, SecurableKind kind,
                                          const std::string& schema) {
  DefaultPrivileges initial = make_initial_defaults(owner_id, kind, schema);
  const std::optional<ByteSpan> value =
      store.find_value(kCatalogTree, make_default_privileges_key(initial.list));
  return value ? decode_record<DefaultPrivileges>(*value) : std::move(initial);
}

std::vector<DefaultPrivileges> list_default_privileges(TreeStore& store) {
  return list_access_rows<DefaultPrivileges>(store, kDefaultPrivilegesPrefix);
}

void store_default_privileges(TreeStore& store, const DefaultPrivileges& defaults) {
  const AccessList& list = defaults.list;
  const DefaultPrivileges initial =
      make_initial_defaults(list.owner_id, list.object.kind, list.object.name.schema);
  if (std::ranges::is_permutation(list.grants, initial.list.grants))
    return erase_default_privileges(store, defaults);
  put_derived_row(store, make_default_privileges_key(list), encode_record(defaults));
  store.bump_catalog_version_id();
}

void erase_default_privileges(TreeStore& store, const DefaultPrivileges& defaults) {
  erase_row_if_present(store, make_default_privileges_key(defaults.list));
  store.bump_catalog_version_id();
}

RoleId read_creator_id(TreeStore& store) {
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, kCreatorKey);
  return value ? decode_record<RoleId>(*value) : kAdministratorRoleId;
}

void store_creator_id(TreeStore& store, RoleId creator_id) {
  if (creator_id == kAdministratorRoleId) return erase_row_if_present(store, kCreatorKey);
  put_derived_row(store, kCreatorKey, encode_record(creator_id));
}

void update_table_access(TreeStore& store, const TableRecord* old_record, const TableRecord* new_record) {
  if (old_record == nullptr) return create_access_list(store, make_table_securable(*new_record));
  if (new_record == nullptr) return remove_access_list(store, make_table_securable(*old_record));
  const Securable old_table = make_table_securable(*old_record);
  const Securable table = make_table_securable(*new_record);
  if (table != old_table) move_access_list(store, read_access_list(store, old_table), table);
}

void rename_granted_columns(TreeStore& store, const Securable& table,
                            const std::map<std::string, std::string>& new_names) {
  const AccessList old_list = read_access_list(store, table);
  AccessList list = old_list;
  std::erase_if(list.grants, [&](const Grant& grant) {
    return !grant.column.empty() && !new_names.contains(grant.column);
  });
  for (Grant& grant : list.grants) {
    if (!grant.column.empty()) grant.column = new_names.at(grant.column);
  }
  if (list != old_list) write_access_list(store, list);
}

void update_object_access(TreeStore& store, const CatalogObject* old_object,
                          const CatalogObject* new_object) {
  const auto old_securables = old_object != nullptr ? list_securables(*old_object) : std::vector<Securable>();
  const auto new_securables = new_object != nullptr ? list_securables(*new_object) : std::vector<Securable>();
  for (const Securable& old_securable : old_securables) {
    const auto successor = std::ranges::find(new_securables, old_securable.signature, &Securable::signature);
    if (successor == new_securables.end()) {
      remove_access_list(store, old_securable);
    } else if (*successor != old_securable) {
      move_access_list(store, read_access_list(store, old_securable), *successor);
    }
  }
  for (const Securable& new_securable : new_securables) {
    if (std::ranges::count(old_securables, new_securable.signature, &Securable::signature) == 0)
      create_access_list(store, new_securable);
  }
}

}  // namespace redoguard::sql
