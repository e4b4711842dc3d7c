#include "common/redo/record_parts.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

using enum PartMarker::Kind;

Bytes make_record(uint64_t scn, std::optional<PartMarker> marker, ByteSpan changes, ByteSpan rows) {
  Bytes annotation;
  if (marker) append_part_marker(*marker, annotation);
  annotation.append(rows);
  const RecordHeader header{static_cast<uint32_t>(sizeof(RecordHeader) + changes.size() + annotation.size()),
                            static_cast<uint32_t>(annotation.size()),
                            {scn}};
  return Bytes(get_object_bytes(header)).append(changes).append(annotation);
}

TEST(RecordAssemblerTest, CombinesOnlyThePartsOfTheCommittedTransaction) {
  RecordAssembler assembler;
  EXPECT_FALSE(assembler.add_record(make_record(1, {{kPart, {1}}}, "X", "x")));
  EXPECT_FALSE(assembler.add_record(make_record(2, {{kPart, {2}}}, "A", "a")));
  const Bytes other_record = make_record(3, {}, "Y", "y");
  EXPECT_EQ(assembler.add_record(other_record), other_record);
  EXPECT_FALSE(assembler.add_record(make_record(4, {{kPart, {2}}}, "B", "b")));
  EXPECT_EQ(assembler.add_record(make_record(5, {{kFinal, {2}}}, "C", "c")),
            make_record(5, {}, "ABC", "abc"));
}

TEST(RecordAssemblerTest, KeepsTheMarkerIfTheFirstPartIsMissing) {
  RecordAssembler assembler;
  EXPECT_FALSE(assembler.add_record(make_record(4, {{kPart, {2}}}, "B", "b")));
  const Bytes final_record = make_record(5, {{kFinal, {2}}}, "C", "c");
  EXPECT_EQ(assembler.add_record(final_record), final_record);
}

}  // namespace
}  // namespace redoguard
