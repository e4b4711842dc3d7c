#include "commands/changes/object_descriptions.h"

#include <gtest/gtest.h>

#include "query/sql/functions/catalog_object.h"
#include "query/sql/types/record_codec.h"

namespace redoguard {
namespace {

TEST(ObjectDescriptionsTest, ChangeOfASequenceDoesNotReportItsInitialValueAsItsPosition) {
  sql::CatalogObject object;
  object.name.kind = sql::ObjectKind::kSequence;
  object.name.name.name = "payment_ids";
  constexpr uint32_t kBigintOid = 20;
  object.definition = sql::encode_record(sql::SequenceDefinition{.type_oid = kBigintOid, .initial_value = 7});
  const Bytes old_value = sql::encode_record(object);
  object.comment = "keys";
  const auto elements =
      describe_object_changes({{Bytes{'\0', 'o'}, old_value, sql::encode_record(object)}}, {});
  for (const char* field : {"definition", "old_definition"}) {
    const auto& definition = elements.at(0).at(field);
    EXPECT_FALSE(definition.contains("last_value"));
    EXPECT_FALSE(definition.contains("is_called"));
    EXPECT_EQ(definition.at("initial_value"), "7");
    EXPECT_EQ(definition.at("initial_value_used"), false);
  }
}

}  // namespace
}  // namespace redoguard
