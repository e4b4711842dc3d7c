#pragma once

// The tables of the database as the system catalog shows them: with OIDs, and with definitions as SQL text.
// Functions throw SqlError.

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "query/sql/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

// PostgreSQL's OIDs of the objects that always exist.
inline constexpr int64_t kOwnerOid = 10;
inline constexpr int64_t kHeapMethodOid = 2;
inline constexpr int64_t kBtreeMethodOid = 403;
inline constexpr int64_t kDefaultCollationOid = 100;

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
};

struct SystemConstraint {
  int64_t oid = 0;
  std::string name;
  std::vector<size_t> column_indexes;
  // Exactly one of these is set.
  const SystemIndex* index = nullptr;
  const CheckConstraint* check = nullptr;
};

// Its checks have no condition, and its defaults only their first operand.
struct SystemTable : Table {
  int64_t oid = 0;
  std::deque<SystemIndex> all_indexes;  // Including the primary key.
  std::deque<SystemConstraint> constraints;
};

// What an OID identifies: a table, or one index or constraint of it.
struct SystemObject {
  const SystemTable* table = nullptr;
  const SystemIndex* index = nullptr;
  const SystemConstraint* constraint = nullptr;
};

// Serves one execution, and reads the catalog at its first use. An OID is a hash of the object's name: a
// TreeId would differ between the session and the writer in the transaction that creates the table.
class SystemSchema {
 public:
  // `charge_memory` gets the size of each loaded table, and may throw.
  SystemSchema(TreeStore& store, std::function<void(size_t)> charge_memory)
      : store_(store), charge_memory_(std::move(charge_memory)) {}

  [[nodiscard]] const std::deque<SystemTable>& get_tables();
  // All nullptr for an unknown `oid`.
  [[nodiscard]] SystemObject find_object(int64_t oid);

 private:
  void add_table(Table definition);
  int64_t assign_oid(std::string_view name, SystemObject object);

  TreeStore& store_;
  std::function<void(size_t)> charge_memory_;
  bool is_loaded_ = false;
  std::deque<SystemTable> tables_;
  absl::flat_hash_map<int64_t, SystemObject> objects_;
};

// The rows of pg_type.
[[nodiscard]] std::vector<TypeId> list_system_types();
// Such as "character varying(20)".
[[nodiscard]] std::string format_type(Type type);
// A constant has PostgreSQL's form, such as 'x'::text, and any other default its source text.
[[nodiscard]] std::optional<std::string> format_default(const Column& column, TimeZone time_zone);
[[nodiscard]] std::string format_index(const Table& table, const Index& index, bool is_pretty);
[[nodiscard]] std::string format_constraint(const Table& table, const SystemConstraint& constraint,
                                            bool is_pretty);

}  // namespace redoguard::sql
