#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/sql/table/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

// What SET CONSTRAINTS has set in one transaction. The fields are part of the transaction program format.
struct ConstraintModes {
  // It applies to every deferrable foreign key of that name in its schema, and to those of their partitions.
  struct NamedMode {
    QualifiedName name;
    bool is_deferred = false;
  };

  // Empty `encoded_modes` stand for a transaction without SET CONSTRAINTS.
  [[nodiscard]] static ConstraintModes decode_modes(ByteSpan encoded_modes);

  // Throws 3F000 or 42704 for an unknown `name`, and 42809 if it defers a constraint that is not deferrable.
  void set_named_mode(TreeStore& store, const SearchPath& path, const QualifiedName& name, bool is_deferred);
  void remove_named_mode(const SearchPath& path, const QualifiedName& name);
  [[nodiscard]] bool is_key_deferred(const Table& child, const ForeignKey& key) const;

  std::optional<bool> are_all_deferred;
  std::vector<NamedMode> named_modes;  // They take precedence.
};

}  // namespace redoguard::sql
