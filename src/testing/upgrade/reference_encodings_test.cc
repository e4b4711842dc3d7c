#include <gtest/gtest.h>

#include <fstream>

#include "cluster/storage/control_record.h"
#include "commands/backup/block_file.h"
#include "message_types.h"
#include "platform/io/handshake.h"
#include "platform/io/message_queue.h"
#include "query/sql/catalog/catalog.h"

namespace redoguard {
namespace {

using Layouts = std::map<std::string, std::string>;  // By the name of the type.

// The fields as Encoder writes them in `version`. Nesting has no effect on an encoding, and is omitted.
template <typename T>
std::string describe_layout(ClusterVersion version) {
  using namespace serialization_internal;
  if constexpr (std::is_same_v<T, bool>) {
    return " bool";
  } else if constexpr (FixedWidth<T>) {
    return fmt::format(" {}{}",
                       std::is_enum_v<T>             ? "enum"
                       : std::is_floating_point_v<T> ? "float"
                                                     : "int",
                       8 * sizeof(T));
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    return " payload";
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, ByteSpan>) {
    return " bytes";
  } else if constexpr (kIsSpecialization<T, std::optional>) {
    return fmt::format(" optional({} )", describe_layout<typename T::value_type>(version));
  } else if constexpr (kIsSpecialization<T, std::vector>) {
    return fmt::format(" list({} )", describe_layout<typename T::value_type>(version));
  } else if constexpr (Array<T>) {
    return fmt::format(" {}x({} )", std::tuple_size_v<T>, describe_layout<typename T::value_type>(version));
  } else if constexpr (VersionGated<T>) {
    return T::is_encoded_in(version) ? describe_layout<decltype(T::value)>(version) : "";
  } else {
    return [version]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      std::ignore = version;
      return (std::string() + ... + describe_layout<boost::pfr::tuple_element_t<Indexes, T>>(version));
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

template <typename T>
std::string describe_message(ClusterVersion version) {
  std::string text = fmt::format(" type={}{}", T::kType, describe_layout<T>(version));
  if constexpr (requires { typename T::Response; })
    text += " ->" + describe_layout<typename T::Response>(version);
  return text;
}

Layouts describe_types(ClusterVersion version) {
  Layouts layouts;
#define REDOGUARD_ADD_MESSAGE(Type) layouts[#Type] = describe_message<Type>(version);
#define REDOGUARD_ADD_VALUE(Type) layouts[#Type] = describe_layout<Type>(version)
  REDOGUARD_MESSAGE_TYPES(REDOGUARD_ADD_MESSAGE)
  REDOGUARD_ADD_MESSAGE(SourceRead<ReadPages>)
  REDOGUARD_ADD_VALUE(Hello);
  REDOGUARD_ADD_VALUE(MessagePrefix);
  REDOGUARD_ADD_VALUE(Error);
  REDOGUARD_ADD_VALUE(FrameHeader);
  REDOGUARD_ADD_VALUE(RecordHeader);
  REDOGUARD_ADD_VALUE(PageChangeHeader);
  REDOGUARD_ADD_VALUE(ByteRangeHeader);
  REDOGUARD_ADD_VALUE(PageHeader);
  REDOGUARD_ADD_VALUE(ValueReference);
  REDOGUARD_ADD_VALUE(ClusterRecord);
  REDOGUARD_ADD_VALUE(SiteControlState);
  REDOGUARD_ADD_VALUE(WriteLease);
  REDOGUARD_ADD_VALUE(storage::ControlRecord);
  REDOGUARD_ADD_VALUE(sql::TableRecord);
  REDOGUARD_ADD_VALUE(backup::Catalog);
  REDOGUARD_ADD_VALUE(backup::BlockHeader);
  return layouts;
}

std::filesystem::path get_reference_file(ClusterVersion version) {
  return fmt::format("{}/encodings-{}.txt", REDOGUARD_REFERENCE_DIRECTORY, version);
}

Layouts read_reference(ClusterVersion version) {
  Layouts layouts;
  std::ifstream file(get_reference_file(version));
  for (std::string name, layout; file >> name && std::getline(file, layout);) layouts[name] = layout;
  return layouts;
}

// A type that the reference lacks is new, and cannot be misread by a release that never receives it.
TEST(ReferenceEncodingsTest, TypesKeepTheirLayoutInEachSupportedVersion) {
  const ClusterVersionRange versions = get_process_versions().get_range();
  if (std::getenv("REDOGUARD_WRITE_ENCODINGS") != nullptr) {
    std::ofstream file(get_reference_file(versions.newest));
    for (const auto& [name, layout] : describe_types(versions.newest)) file << name << layout << "\n";
  }
  for (ClusterVersion version = versions.oldest; version <= versions.newest; ++version) {
    const Layouts reference = read_reference(version);
    Layouts actual = describe_types(version);
    ASSERT_FALSE(reference.empty()) << get_reference_file(version);
    for (const auto& [name, layout] : reference) {
      EXPECT_EQ(actual[name], layout)
          << name << " has changed in cluster version " << version << "; see src/testing/upgrade/README.md";
    }
    if (version != versions.newest) continue;
    for (const auto& [name, layout] : actual)
      EXPECT_TRUE(reference.contains(name)) << name << " has no reference encoding";
  }
}

TEST(ReferenceEncodingsTest, OnlyAnUngatedFieldChangesALayout) {
  struct Released {
    std::vector<uint32_t> numbers;
  };
  struct Gated {
    std::vector<uint32_t> numbers;
    Since<7, bool> flag;
  };
  struct Ungated {
    std::vector<uint32_t> numbers;
    bool flag = false;
  };
  EXPECT_EQ(describe_layout<Gated>(6), describe_layout<Released>(6));
  EXPECT_NE(describe_layout<Ungated>(6), describe_layout<Released>(6));
  EXPECT_EQ(describe_layout<Gated>(7), " list( int32 ) bool");
}

}  // namespace
}  // namespace redoguard
