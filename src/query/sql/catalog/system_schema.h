#pragma once

// The objects of the database as the system catalog shows them: with OIDs, and with definitions as SQL text.
// Functions throw SqlError.

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "query/sql/catalog/oid_space.h"
#include "query/sql/table/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

struct FunctionRecord;

// PostgreSQL's OIDs of the objects that always exist.
inline constexpr int64_t kOwnerOid = 10;
inline constexpr int64_t kHeapMethodOid = 2;
inline constexpr int64_t kBtreeMethodOid = 403;

struct SystemNamespace {
  int64_t oid;
  std::string_view name;
};
inline constexpr SystemNamespace kCatalogNamespace{11, "pg_catalog"};
inline constexpr SystemNamespace kPublicNamespace{2200, "public"};
inline constexpr SystemNamespace kInformationNamespace{13'000, "information_schema"};
inline constexpr std::array kNamespaces{kCatalogNamespace, kPublicNamespace, kInformationNamespace};

struct SystemIndex : Index {
  int64_t oid = 0;
  bool is_primary = false;
  std::optional<std::string> comment;
};

struct SystemConstraint {
  int64_t oid = 0;
  std::string name;
  std::vector<size_t> column_indexes;
  // Exactly one of these is set.
  const SystemIndex* index = nullptr;
  const CheckConstraint* check = nullptr;
  const ForeignKey* foreign_key = nullptr;
};

// What Column lacks.
struct ColumnDescription {
  int64_t type_oid = 0;  // Also of an enum or a domain.
  std::vector<std::string> owned_sequences;
  std::string generation_text;
  std::optional<std::string> comment;
  int64_t default_oid = 0;
  std::vector<ObjectName> default_objects;  // Those that its default names.
  bool has_domain = false;
};

// An object other than a table.
struct NamedObject : CatalogObject {
  int64_t oid = 0;
};

// Its checks have no condition, and its defaults only their first operand.
struct SystemTable : Table {
  // `trigger` is an element of `triggers`.
  [[nodiscard]] int64_t get_trigger_oid(const Trigger& trigger) const {
    return trigger_oids[&trigger - triggers.data()];
  }

  int64_t oid = 0;
  std::deque<SystemIndex> all_indexes;  // Including the primary key.
  std::deque<SystemConstraint> constraints;
  std::vector<ColumnDescription> column_descriptions;
  std::vector<int64_t> trigger_oids;  // One for each of `triggers`.
  std::optional<std::string> comment;
};

// What an OID identifies: a table, or one index or constraint of it.
struct SystemObject {
  const SystemTable* table = nullptr;
  const SystemIndex* index = nullptr;
  const SystemConstraint* constraint = nullptr;
};

// Serves one execution, and reads the catalog at its first use. An OID is derived from the object's name: a
// TreeId would differ between the session and the writer in the transaction that creates the table.
class SystemSchema {
 public:
  // `charge_memory` gets the size of each loaded table, and may throw. The names in the expressions of tables
  // are written for the result of `get_path`.
  SystemSchema(TreeStore& store, std::function<void(size_t)> charge_memory,
               std::function<SearchPath()> get_path)
      : store_(store), charge_memory_(std::move(charge_memory)), get_path_(std::move(get_path)) {}

  [[nodiscard]] const std::deque<SystemTable>& get_tables();
  // All nullptr for an unknown `oid`.
  [[nodiscard]] SystemObject find_object(int64_t oid);
  // nullptr for an unknown catalog key.
  [[nodiscard]] const SystemTable* find_table(const std::string& key);
  [[nodiscard]] const std::vector<NamedObject>& get_named_objects();
  [[nodiscard]] const NamedObject* find_named_object(int64_t oid);
  // Enums and domains count as one kind.
  [[nodiscard]] const NamedObject* find_named_object(const ObjectName& name);
  [[nodiscard]] std::vector<SystemNamespace> list_namespaces();
  [[nodiscard]] int64_t get_namespace_oid(std::string_view schema);
  // Of a view, a sequence or an extension.
  [[nodiscard]] int64_t get_object_oid(const ObjectName& name);
  // Each overload has its own.
  [[nodiscard]] int64_t get_function_oid(const QualifiedName& name, const FunctionRecord& record);
  [[nodiscard]] int64_t get_domain_check_oid(int64_t domain_oid, const std::string& check_name);
  [[nodiscard]] int64_t get_role_oid(const std::string& name);
  // The bytes in the streams that the rows of `tree` reference.
  [[nodiscard]] int64_t get_large_value_size(const TreeId& tree);
  [[nodiscard]] TreeStore& get_store() { return store_; }

  // By process ID. pg_blocking_pids fills it at its first call, because a query calls it for every session.
  std::optional<absl::flat_hash_map<int64_t, std::vector<uint32_t>>> blocking_process_ids;

 private:
  [[nodiscard]] const OidSpace& get_named_oids();
  void add_table(TableRecord record, const std::set<std::string>& current_rule_names);
  int64_t assign_oid(std::string_view name, SystemObject object);

  TreeStore& store_;
  std::function<void(size_t)> charge_memory_;
  std::function<SearchPath()> get_path_;
  bool is_loaded_ = false;
  std::deque<SystemTable> tables_;
  absl::flat_hash_map<int64_t, SystemObject> objects_;
  std::optional<std::vector<NamedObject>> named_objects_;
  OidSpace named_oids_;  // Of `named_objects_` and their parts. The tables avoid them.
  std::optional<OidSpace> role_oids_;
  std::optional<absl::flat_hash_map<uint64_t, int64_t>> large_value_sizes_;  // By the stamp of the tree.
};

// Omits the schema if `path` has it.
[[nodiscard]] std::string format_visible_name(const QualifiedName& name, const SearchPath& path);
// nullptr if `parent` has no unique key of these columns.
[[nodiscard]] const SystemIndex* find_referenced_index(const SystemTable& parent, const ForeignKey& key);
// The name and the type of each key column.
[[nodiscard]] std::vector<Column> list_index_columns(const Table& table, const Index& index);
// A column name or an expression for each key column.
[[nodiscard]] std::vector<std::string> format_index_columns(const Table& table, const Index& index);

// The built-in rows of pg_type.
[[nodiscard]] std::vector<TypeId> list_system_types();
// Such as "character varying(20)".
[[nodiscard]] std::string format_type(Type type);
// A constant has PostgreSQL's form, such as 'x'::text, and any other default its source text.
[[nodiscard]] std::optional<std::string> format_default(const SystemTable& table, size_t column_index,
                                                        TimeZone time_zone);
[[nodiscard]] std::string format_index(const Table& table, const Index& index, bool is_pretty);
// `parent` is only for a foreign key.
[[nodiscard]] std::string format_constraint(const Table& table, const SystemConstraint& constraint,
                                            bool is_pretty, const Table* parent, const SearchPath& path);

}  // namespace redoguard::sql
