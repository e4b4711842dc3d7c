#pragma once

// Describes the catalog rows other than those of tables. docs/formats.md has the fields.

#include <nlohmann/json.hpp>

#include "query/sql/access/role_id.h"
#include "query/tree/annotation.h"
#include "query/tree/tree_store.h"

namespace redoguard {

// Returns nullopt for a role that is unknown.
using RoleNameFinder = std::function<std::optional<std::string>(sql::RoleId)>;

// An array with one element for each object that differs after `changes`.
[[nodiscard]] nlohmann::ordered_json describe_object_changes(const std::vector<CatalogRowChange>& changes,
                                                             const RoleNameFinder& find_role_name);
// Passes `kind`, `name` and `definition` of each object in the catalog of `store`. Throws SqlError and
// TreeError.
void visit_object_descriptions(TreeStore& store,
                               const std::function<void(const nlohmann::ordered_json&)>& visit_object);

// The names of the roles as they change during a pass over the redo.
class RoleNameHistory {
 public:
  using Names = std::map<sql::RoleId, std::string>;

  // `read_stored_names` is called at the first role that no transaction has named.
  explicit RoleNameHistory(std::function<Names()> read_stored_names)
      : read_stored_names_(std::move(read_stored_names)) {}

  // Takes the transactions in SCN order. The names of an uncommitted one apply only until the next.
  void add_transaction(const std::vector<CatalogRowChange>& changes, bool is_committed);
  [[nodiscard]] std::optional<std::string> find_name(sql::RoleId role_id);

 private:
  std::function<Names()> read_stored_names_;  // Empty once it has been called.
  Names names_;
  Names uncommitted_names_;
};

[[nodiscard]] RoleNameHistory::Names list_role_names(TreeStore& store);

}  // namespace redoguard
