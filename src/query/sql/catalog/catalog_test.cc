#include "query/sql/catalog/catalog.h"

#include <gmock/gmock.h>

namespace redoguard::sql {
namespace {

TEST(CatalogTest, PartitionThatReferencesItsParentGetsTheReferencedColumns) {
  TableDefinition partition{.name = "payments_1", .key_columns = {0}};
  partition.partition.emplace().parent_table = "payments";
  partition.partition->has_inherited_primary_key = true;
  partition.indexes = {{.columns = make_index_columns(std::array<size_t, 1>{2}), .is_unique = true},
                       {.columns = make_index_columns(std::array<size_t, 1>{3}),
                        .is_unique = true,
                        .parent_index = "payments_reference_key"}};
  const auto list_decoded_columns = [&partition] {
    return decode_table_record(encode_table_record({.definition = partition}))
        .definition.list_referenced_columns();
  };
  EXPECT_THAT(list_decoded_columns(), testing::IsEmpty());
  partition.foreign_keys.emplace_back().parent_table = "payments";
  EXPECT_THAT(list_decoded_columns(), testing::ElementsAre(0, 3));
}

}  // namespace
}  // namespace redoguard::sql
