#pragma once

// The catalog rows with the owner and the privileges of each object. Functions throw SqlError.

#include <map>

#include "query/sql/access/role_store.h"
#include "query/sql/access/securable.h"

namespace redoguard::sql {

struct CatalogObject;
struct FunctionRecord;
struct ObjectName;
struct TableRecord;

// The fields of these three are part of the catalog format.
struct Grant {
  RoleId grantee_id = 0;
  std::string column;  // Empty for the whole object.
  PrivilegeSet privileges = 0;

  friend bool operator==(const Grant&, const Grant&) = default;
};

struct AccessList {
  void grant_privileges(const Grant& grant);
  // Revoking from the whole object also revokes from its columns.
  void revoke_privileges(const Grant& grant);
  // What `rights` has on the whole object, or on `column`.
  [[nodiscard]] PrivilegeSet get_privileges(const RoleRights& rights, std::string_view column = {}) const;
  [[nodiscard]] PrivilegeSet get_any_column_privileges(const RoleRights& rights) const;

  Securable object;
  RoleId owner_id = kAdministratorRoleId;
  std::vector<Grant> grants;

  friend bool operator==(const AccessList&, const AccessList&) = default;
};

// ALTER DEFAULT PRIVILEGES: the list for the new objects of `list.object.kind` that `list.owner_id` creates.
// With `list.object.name.schema`, it has the further grants in that schema.
struct DefaultPrivileges {
  AccessList list;
};

[[nodiscard]] PrivilegeSet get_all_privileges(SecurableKind kind);
// Such as "table".
[[nodiscard]] std::string_view get_securable_kind_name(SecurableKind kind);
// From a keyword in lower case; 0 for an unknown one.
[[nodiscard]] PrivilegeSet find_privilege(std::string_view keyword);
[[nodiscard]] std::vector<std::string_view> list_privilege_keywords(PrivilegeSet privileges);
// Such as "arw".
[[nodiscard]] std::string format_privilege_letters(PrivilegeSet privileges);

// nullopt for a function, and for the kinds that have no privileges.
[[nodiscard]] std::optional<Securable> find_securable(const ObjectName& name);
[[nodiscard]] Securable make_function_securable(const QualifiedName& name, const FunctionRecord& record);
// One for each overload of a function.
[[nodiscard]] std::vector<Securable> list_securables(const CatalogObject& object);

// The privileges that an object has before any GRANT or REVOKE.
[[nodiscard]] AccessList make_initial_access_list(const Securable& object, RoleId owner_id);
[[nodiscard]] AccessList read_access_list(TreeStore& store, const Securable& object);
// Only the lists that differ from the initial one of kAdministratorRoleId.
[[nodiscard]] std::vector<AccessList> list_access_lists(TreeStore& store);
void store_access_list(TreeStore& store, const AccessList& list);

[[nodiscard]] DefaultPrivileges read_default_privileges(TreeStore& store, RoleId owner_id, SecurableKind kind,
                                                        const std::string& schema);
[[nodiscard]] std::vector<DefaultPrivileges> list_default_privileges(TreeStore& store);
void store_default_privileges(TreeStore& store, const DefaultPrivileges& defaults);
void erase_default_privileges(TreeStore& store, const DefaultPrivileges& defaults);

// The role that runs the current schema statement, and so owns what it creates. It is a catalog row for the
// duration of the statement, so that every function that stores an object finds it.
[[nodiscard]] RoleId read_creator_id(TreeStore& store);
void store_creator_id(TreeStore& store, RoleId creator_id);

// Every change of the catalog calls one of these, with nullptr for the side that does not exist. So a list
// follows its object through a rename, and never passes to a later object of the same name.
void update_table_access(TreeStore& store, const TableRecord* old_record, const TableRecord* new_record);
void update_object_access(TreeStore& store, const CatalogObject* old_object, const CatalogObject* new_object);
// `new_names` has the old name of each column that remains. The grants on the other columns end.
void rename_granted_columns(TreeStore& store, const Securable& table,
                            const std::map<std::string, std::string>& new_names);

}  // namespace redoguard::sql
