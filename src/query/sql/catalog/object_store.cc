#include "query/sql/catalog/object_store.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "query/sql/access/access_list.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

constexpr ByteSpan kObjectPrefix("\0o", 2);

// Kinds with the same letter share their names.
Bytes make_object_key(ObjectKind kind, const QualifiedName& name) {
  constexpr std::string_view kLetters = "nrrrrttfgue";
  return Bytes(kObjectPrefix).append(1, kLetters.at(static_cast<size_t>(kind))).append(name.get_key());
}

QualifiedName make_schema_name(const std::string& schema) { return {std::string(kPublicSchema), schema}; }

// See QualifiedName::get_key.
[[noreturn]] void throw_shared_key(const QualifiedName& name) {
  throw_unsupported(fmt::format(
      R"(an object "{}" in schema public together with an object of that qualified name)", name.get_key()));
}

void update_copies(TreeStore& store, const ObjectName& old_name, const CatalogObject& object) {
  for (const TableRecord& old_record : list_tables(store)) {
    TableRecord record = old_record;
    bool is_changed = false;
    const auto update_copy = [&](CatalogObject& copy) {
      if (copy.name != old_name) return;
      copy = object;
      is_changed = true;
    };
    record.definition.visit_used_objects(update_copy);
    if (record.pending_change) record.pending_change->definition.visit_used_objects(update_copy);
    if (is_changed) replace_table_record(store, &old_record, std::move(record));
  }
}

}  // namespace

CatalogRowReader make_row_reader(TreeStore& store) {
  return [&store](ByteSpan key) {
    std::optional<Bytes> value;
    run_on_caller([&] { value = store.find_value(kCatalogTree, key); });
    return value;
  };
}

std::optional<CatalogObject> CatalogResolver::read_object(ObjectKind kind, const QualifiedName& name) const {
  const std::optional<Bytes> row = read_row_(make_object_key(kind, name));
  if (!row) return std::nullopt;
  auto object = decode_record<CatalogObject>(*row);
  return object.name.name == name ? std::optional(std::move(object)) : std::nullopt;
}

std::optional<CatalogObject> CatalogResolver::find_object(ObjectKind kind, const QualifiedName& name) {
  if (kind == ObjectKind::kSequence || kind == ObjectKind::kView) {
    const std::optional<ObjectName> relation = find_relation(name);
    if (!relation) return std::nullopt;
    return read_object(kind, relation->name).value_or(CatalogObject{*relation});
  }
  for (const QualifiedName& candidate : path_.list_candidates(name)) {
    if (std::optional<CatalogObject> object = read_object(kind, candidate)) return object;
  }
  return std::nullopt;
}

std::vector<std::string> CatalogResolver::list_current_schemas() {
  std::vector<std::string> schemas = path_.schemas;
  std::erase_if(schemas, [this](const std::string& schema) { return !has_schema(schema); });
  return schemas;
}

std::optional<QualifiedName> CatalogResolver::find_owned_sequence(const QualifiedName& table,
                                                                  std::string_view column) {
  const TableDefinition definition = get_table(table).definition;
  const std::vector<std::string>& names =
      definition.columns[build_columns(definition).get_column_index(column)].owned_sequences;
  if (names.empty()) return std::nullopt;
  return QualifiedName{definition.schema, names.front()};
}

std::vector<DomainName> CatalogResolver::list_column_domains(const QualifiedName& table) {
  std::vector<DomainName> domains;
  const std::optional<Bytes> row = read_row_(table.get_key());
  if (!row) return domains;
  for (const TableRecord record = decode_table_record(*row);
       const ColumnDefinition& column : record.definition.columns) {
    const bool has_domain = column.user_type && column.user_type->name.kind == ObjectKind::kDomain;
    domains.push_back(has_domain ? DomainName(column.user_type->name.name) : std::nullopt);
  }
  return domains;
}

std::optional<ObjectName> CatalogResolver::find_relation(const QualifiedName& name) const {
  for (const QualifiedName& candidate : path_.list_candidates(name)) {
    const std::string key = candidate.get_key();
    const auto is_in_schema = [&](const std::optional<Bytes>& row) {
      return row && (key.find('.') == std::string::npos ||
                     decode_table_record(*row).definition.schema == candidate.schema);
    };
    if (is_in_schema(read_row_(key))) return ObjectName{ObjectKind::kTable, candidate};
    if (const std::optional<CatalogObject> object = read_object(ObjectKind::kSequence, candidate))
      return object->name;
    const std::optional<Bytes> table_key = read_row_(make_index_name_key(key));
    if (table_key && is_in_schema(read_row_(*table_key))) return ObjectName{ObjectKind::kIndex, candidate};
  }
  return std::nullopt;
}

TableRecord CatalogResolver::get_table(const QualifiedName& name) const {
  const std::optional<ObjectName> relation = find_relation(name);
  if (!relation || relation->kind != ObjectKind::kTable) throw_missing_table(name, relation);
  return get_table(*relation);
}

TableRecord CatalogResolver::get_table(const ObjectName& relation) const {
  std::optional<Bytes> key = relation.name.get_key();
  if (relation.kind == ObjectKind::kIndex) key = read_row_(make_index_name_key(*key));
  const std::optional<Bytes> row = key ? read_row_(*key) : std::nullopt;
  if (!row) throw_missing_table(relation.name);
  return decode_table_record(*row);
}

bool CatalogResolver::is_relation_name_used(const QualifiedName& name, std::string_view table_key) const {
  const std::string key = name.get_key();
  if (key == kReplicationViewName || is_object_name_used(ObjectKind::kView, name)) return true;
  if (!read_row_(key) && read_row_(make_index_name_key(key)).value_or(Bytes(table_key)) == table_key)
    return false;
  if (!find_relation(name)) throw_shared_key(name);
  return true;
}

bool CatalogResolver::is_object_name_used(ObjectKind kind, const QualifiedName& name) const {
  const std::optional<Bytes> row = read_row_(make_object_key(kind, name));
  if (row && decode_record<CatalogObject>(*row).name.name != name) throw_shared_key(name);
  return row.has_value();
}

// The schema public has no row until it is dropped, and then one without a name.
bool CatalogResolver::has_schema(const std::string& schema) const {
  const std::optional<Bytes> row = read_row_(make_object_key(ObjectKind::kSchema, make_schema_name(schema)));
  return row ? !decode_record<CatalogObject>(*row).name.name.name.empty() : schema == kPublicSchema;
}

QualifiedName CatalogResolver::qualify_new_name(QualifiedName name) {
  if (name.schema.empty()) {
    const std::vector<std::string> schemas = list_current_schemas();
    if (schemas.empty())
      throw_error(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
    name.schema = schemas.front();
  } else if (!has_schema(name.schema)) {
    throw_error(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema);
  }
  return name;
}

std::vector<CatalogObject> list_objects(TreeStore& store) {
  std::vector<CatalogObject> objects;
  const Bytes prefix(kObjectPrefix);
  for (TreeCursor cursor(store, kCatalogTree, {prefix, get_prefix_end(prefix)}); cursor.advance_row();) {
    if (const std::optional<ByteSpan> value = cursor.read_value())
      objects.push_back(decode_record<CatalogObject>(*value));
  }
  std::erase_if(objects, [](const CatalogObject& object) { return object.name.name.name.empty(); });
  return objects;
}

void store_object(TreeStore& store, const CatalogObject& object, const ObjectName* old_name) {
  const ObjectName& stored_name = old_name != nullptr ? *old_name : object.name;
  std::optional<CatalogObject> old_object;
  if (const auto row = store.find_value(kCatalogTree, make_object_key(stored_name.kind, stored_name.name)))
    old_object = decode_record<CatalogObject>(*row);
  // The schema public exists without a row, and has one without a name while it is dropped.
  if (!old_object &&
      object.name == ObjectName{ObjectKind::kSchema, make_schema_name(std::string(kPublicSchema))})
    old_object = object;
  if (old_object && old_object->name.name.name.empty()) old_object.reset();
  if (old_object && old_object->name.name != stored_name.name) throw_shared_key(stored_name.name);
  update_object_access(store, old_object ? &*old_object : nullptr, &object);
  if (old_name != nullptr)
    store.erase_derived_row(kCatalogTree, make_object_key(old_name->kind, old_name->name));
  const Bytes key = make_object_key(object.name.kind, object.name.name);
  const bool is_replaced = store.find_value(kCatalogTree, key).has_value();
  put_derived_row(store, key, encode_record(object));
  if (is_replaced || old_name != nullptr)
    update_copies(store, old_name != nullptr ? *old_name : object.name, object);
  store.bump_catalog_version_id();
}

void erase_object(TreeStore& store, const CatalogObject& object) {
  update_object_access(store, &object, nullptr);
  const Bytes key = make_object_key(object.name.kind, object.name.name);
  if (object.name == ObjectName{ObjectKind::kSchema, make_schema_name(std::string(kPublicSchema))}) {
    put_derived_row(store, key, encode_record(CatalogObject()));
  } else {
    store.erase_derived_row(kCatalogTree, key);
  }
  store.bump_catalog_version_id();
}

int64_t derive_oid(std::string_view name) {
  // Some drivers read an OID as a signed 32-bit number.
  constexpr int64_t kUserOidCount = 2'000'000'000;
  return kFirstUserOid + compute_crc32c(name) % kUserOidCount;
}

}  // namespace redoguard::sql
