#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

// Typed access to one TOML table. Readers of one file share `errors`; the destructor reports each key that
// was not read. A read of an absent key leaves `value` unchanged.
class TableReader {
 public:
  struct Errors {
    std::filesystem::path file;
    std::vector<std::string> messages;
  };
  using Visitor = std::function<void(const std::string& name, TableReader& reader)>;

  TableReader(const toml::table& table, std::string prefix, Errors& errors)
      : table_(table), prefix_(std::move(prefix)), errors_(errors) {}
  ~TableReader();
  TableReader(const TableReader&) = delete;
  TableReader& operator=(const TableReader&) = delete;

  void require_keys(std::initializer_list<std::string> keys);
  void read_boolean(const std::string& key, bool& value);
  // The string must match the regular expression `pattern`, which `expectation` describes.
  void read_string(const std::string& key, std::string& value, const char* pattern,
                   std::string_view expectation);
  // Like read_string, for each element of an array.
  void read_strings(const std::string& key, std::vector<std::string>& values, const char* pattern,
                    std::string_view expectation);
  void read_path(const std::string& key, std::filesystem::path& value);
  void read_size(const std::string& key, uint64_t& value, uint64_t minimum);
  void read_duration(const std::string& key, Duration& value, Duration minimum);
  template <typename Integer>
  void read_integer(const std::string& key, Integer& value, int64_t minimum, int64_t maximum) {
    if (const auto integer = find_integer(key, minimum, maximum)) value = static_cast<Integer>(*integer);
  }
  void read_table(const std::string& key, const Visitor& visitor);
  // Visits each table inside the table `key`, ascending by name.
  void read_named_tables(const std::string& key, const Visitor& visitor);
  void read_table_array(const std::string& key, const Visitor& visitor);

  void reject_value(const std::string& key, std::string_view reason);
  void reject_table(std::string_view reason);
  [[nodiscard]] std::string get_key_path(const std::string& key) const { return prefix_ + key; }

 private:
  const toml::node* find_node(const std::string& key);
  std::optional<int64_t> find_integer(const std::string& key, int64_t minimum, int64_t maximum);
  void add_error(const toml::node& node, std::string_view message);

  const toml::table& table_;
  std::string prefix_;
  Errors& errors_;
  std::set<std::string> known_keys_;
};

}  // namespace redoguard
