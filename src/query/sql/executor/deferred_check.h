#pragma once

#include <memory>
#include <string>
#include <vector>

#include "query/sql/types/sql_error.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

// A key of a deferred foreign key that had no parent row at the end of a statement. The trees and the columns
// identify that foreign key, because a later statement may rename it or reuse its names.
struct DeferredCheck {
  std::string child_table;
  std::string key_name;
  TreeId child_tree;
  TreeId parent_tree;
  std::vector<size_t> columns;
  std::vector<size_t> parent_columns;
  Bytes values;
  bool is_parent_change = false;  // The values then have the types of the parent's columns.
  // Its outcome before the last schema change that found the foreign key. That is final if the foreign key is
  // gone, or one of its tables has a new tree.
  std::shared_ptr<const SqlError> last_violation;
};

}  // namespace redoguard::sql
