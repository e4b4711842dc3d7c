#pragma once

// Access to the parse trees of libpg_query. Functions throw SqlError.

#include <absl/functional/function_ref.h>
#include <pg_query/pg_query.pb-c.h>

#include <initializer_list>
#include <memory>
#include <memory_resource>
#include <span>
#include <string>
#include <vector>

#include "query/sql/functions/catalog_object.h"
#include "query/sql/types/key_codec.h"

namespace redoguard::sql {

using Node = PgQuery__Node;
using NodeList = std::span<Node* const>;

// Owns the tree of one statement. Unless the text is short, construct it only in a computation.
class ParseTree {
 public:
  explicit ParseTree(std::string_view text);
  [[nodiscard]] const Node& get_root() const { return *root_; }

  size_t memory_size = 0;
  size_t token_cost = 0;  // What the constructor has added to the current WorkMeter for the tokens.

 private:
  std::pmr::monotonic_buffer_resource memory_;
  const Node* root_ = nullptr;
};

// Runs the constructor as a computation. The trees of recent long statements are shared by all threads of the
// process. So a writer plans a statement that a session has classified without parsing it again.
[[nodiscard]] std::shared_ptr<const ParseTree> get_parse_tree(std::string_view text);

// Throws 0A000 if a field of `message` outside `handled_fields` differs from its default. Every consumer of a
// message calls this, so that no clause is ignored.
void require_only_fields(const ProtobufCMessage& message,
                         std::initializer_list<std::string_view> handled_fields);
// Calls `visit_node` for each Node in `message`, at any depth.
void visit_nodes(const ProtobufCMessage& message, absl::FunctionRef<void(const Node&)> visit_node);

struct AdvisoryLockFunction {
  std::string_view name;
  bool waits = true;
  bool is_shared = false;
};
inline constexpr std::array<AdvisoryLockFunction, 4> kAdvisoryLockFunctions{{
    {"pg_advisory_xact_lock", true, false},
    {"pg_advisory_xact_lock_shared", true, true},
    {"pg_try_advisory_xact_lock", false, false},
    {"pg_try_advisory_xact_lock_shared", false, true},
}};
// Returns its index in kAdvisoryLockFunctions.
[[nodiscard]] std::optional<size_t> find_advisory_lock_function(const PgQuery__FuncCall& call);
// Whether `statement` has a locking clause with a FROM, or takes an advisory lock, at any depth.
[[nodiscard]] bool has_locking_clause(const Node& statement);
// Whether the EXPLAIN `node` runs its statement. Throws for an option outside the subset.
[[nodiscard]] bool has_analyze_option(const PgQuery__ExplainStmt& node);
// Whether both differ only in their locations.
[[nodiscard]] bool are_same_trees(const ProtobufCMessage& left, const ProtobufCMessage& right);

// Like quote_identifier, and also quotes each keyword that some context does not accept as an identifier.
[[nodiscard]] std::string format_identifier(std::string_view name);
// The SQL construct that `node` stands for.
[[nodiscard]] std::string describe_node(const Node& node);
// The SQL keywords of an enumeration value, whose name has the prefix `prefix`.
[[nodiscard]] std::string describe_enum_value(const ProtobufCEnumDescriptor& descriptor, int value,
                                              std::string_view prefix);

[[nodiscard]] std::string_view get_string(const Node& node);
[[nodiscard]] std::vector<std::string> get_strings(NodeList nodes);
// The name of a function, operator or type, optionally in pg_catalog.
[[nodiscard]] std::string_view get_builtin_name(NodeList names);
[[nodiscard]] QualifiedName get_qualified_name(NodeList names);
// Throws 0A000 for a name of the system catalog.
void check_user_name(const QualifiedName& name);
// Includes check_user_name.
[[nodiscard]] QualifiedName get_relation_name(const PgQuery__RangeVar& relation);
// The input and output of regclass.
[[nodiscard]] QualifiedName parse_qualified_name(std::string_view text);
[[nodiscard]] std::string format_qualified_name(const QualifiedName& name);
// Accepts the names of the only collation.
void check_collation(NodeList names);
[[nodiscard]] SortOrder get_sort_order(PgQuery__SortByDir direction, PgQuery__SortByNulls nulls);
// nullptr unless `node` is an integer literal.
[[nodiscard]] const PgQuery__Integer* find_integer_literal(const Node& node);
// The argument of an option or of SET.
[[nodiscard]] std::string get_option_text(const Node& node);

struct ResolvedType {
  Type type;                               // For a domain, its base type.
  std::optional<CatalogObject> user_type;  // An enum or a domain.
};
// Also accepts the types of the system catalog. Without `objects`, only built-in types exist.
[[nodiscard]] ResolvedType resolve_type_name(const PgQuery__TypeName& name,
                                             ObjectResolver* objects = nullptr);
[[nodiscard]] inline Type resolve_any_type_name(const PgQuery__TypeName& name) {
  return resolve_type_name(name).type;
}
// Throws 0A000 for a type of the system catalog.
void require_base_type(TypeId type);

}  // namespace redoguard::sql
