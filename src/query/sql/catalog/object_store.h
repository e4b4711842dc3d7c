#pragma once

// The catalog rows of the objects other than tables. Functions throw SqlError.

#include <functional>

#include "query/sql/catalog/catalog.h"

namespace redoguard::sql {

// Returns the value of a key in the catalog tree.
using CatalogRowReader = std::function<std::optional<Bytes>(ByteSpan key)>;
// The result borrows `store`. It may be called from a computation.
[[nodiscard]] CatalogRowReader make_row_reader(TreeStore& store);

// Resolves the names of one statement.
class CatalogResolver final : public ObjectResolver {
 public:
  CatalogResolver(SearchPath path, CatalogRowReader read_row)
      : path_(std::move(path)), read_row_(std::move(read_row)) {}

  [[nodiscard]] std::optional<CatalogObject> find_object(ObjectKind kind, const QualifiedName& name) override;
  [[nodiscard]] std::vector<std::string> list_current_schemas() override;
  [[nodiscard]] std::vector<DomainName> list_column_domains(const QualifiedName& table) override;
  [[nodiscard]] std::optional<QualifiedName> find_owned_sequence(const QualifiedName& table,
                                                                 std::string_view column) override;

  // The table, index, sequence or view that `name` stands for.
  [[nodiscard]] std::optional<ObjectName> find_relation(const QualifiedName& name) const;
  // Throws 42P01, or 42809 for another kind of relation.
  [[nodiscard]] TableRecord get_table(const QualifiedName& name) const;
  // `relation` is a table, or one of its indexes.
  [[nodiscard]] TableRecord get_table(const ObjectName& relation) const;
  // Whether a new relation cannot have `name`, which has its schema. Ignores the indexes of `table_key`.
  // These two throw 0A000 if an object of another schema has the key of `name`.
  [[nodiscard]] bool is_relation_name_used(const QualifiedName& name, std::string_view table_key = {}) const;
  [[nodiscard]] bool is_object_name_used(ObjectKind kind, const QualifiedName& name) const;
  [[nodiscard]] bool has_schema(const std::string& schema) const;
  // Adds the schema in which an object of this name is created. Throws 3F000.
  [[nodiscard]] QualifiedName qualify_new_name(QualifiedName name);

 private:
  [[nodiscard]] std::optional<CatalogObject> read_object(ObjectKind kind, const QualifiedName& name) const;

  SearchPath path_;
  CatalogRowReader read_row_;
};

[[nodiscard]] std::vector<CatalogObject> list_objects(TreeStore& store);
// Creates or replaces `object`, and updates its copies in the definitions of tables. With `old_name` it
// renames that object.
void store_object(TreeStore& store, const CatalogObject& object, const ObjectName* old_name = nullptr);
// Ignores what depends on it; see drop_objects.
void erase_object(TreeStore& store, const CatalogObject& object);

// An OID outside the range of built-in objects. Different names may collide.
[[nodiscard]] int64_t derive_oid(std::string_view name);

}  // namespace redoguard::sql
