#include "platform/config/table_reader.h"

#include <absl/strings/str_join.h>

#include <regex>
#include <sstream>

#include "platform/config/local_path.h"
#include "platform/config/units.h"

namespace redoguard {
namespace {

constexpr size_t kMaxStringSize = 1024;

std::string format_node(const toml::node& node) {
  if (node.is_table()) return "{...}";
  if (node.is_array()) return "[...]";
  if (node.is_string()) return fmt::format("\"{:.80}\"", node.as_string()->get());
  std::ostringstream stream;
  stream << toml::node_view(node);
  return stream.str();
}

bool is_matching_string(const toml::node& node, const char* pattern) {
  const auto text = node.value_exact<std::string>();
  return text && text->size() <= kMaxStringSize && std::regex_match(*text, std::regex(pattern));
}

}  // namespace

TableReader::~TableReader() {
  for (const auto& [key, node] : table_) {
    const std::string name(key.str());
    if (!known_keys_.contains(name)) {
      reject_value(name, "unknown key; expected one of " + absl::StrJoin(known_keys_, ", "));
    }
  }
}

void TableReader::require_keys(std::initializer_list<std::string> keys) {
  for (const std::string& key : keys) {
    if (!table_.contains(key)) add_error(table_, fmt::format("{} is missing", get_key_path(key)));
  }
}

void TableReader::read_boolean(const std::string& key, bool& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return reject_value(key, "expected true or false, without quotes");
  value = node->as_boolean()->get();
}

void TableReader::read_string(const std::string& key, std::string& value, const char* pattern,
                              std::string_view expectation) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!is_matching_string(*node, pattern)) return reject_value(key, fmt::format("expected {}", expectation));
  value = node->as_string()->get();
}

void TableReader::read_strings(const std::string& key, std::vector<std::string>& values, const char* pattern,
                               std::string_view expectation) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_array()) return reject_value(key, "expected an array of strings");
  for (const toml::node& element : *node->as_array()) {
    if (!is_matching_string(element, pattern))
      return reject_value(key, fmt::format("element {}: expected {}", format_node(element), expectation));
    values.push_back(element.as_string()->get());
  }
}

void TableReader::read_path(const std::string& key, std::filesystem::path& value) {
  std::string text;
  read_string(key, text, R"([^~\s\0]([^\0]*[^\s\0])?)",
              "an absolute path, or one relative to this file, without ~ or surrounding spaces");
  if (text.empty()) return;
  if (const Result<> result = check_local_path(text); !result)
    return reject_value(key, result.error().message);
  if (std::regex_search(text, std::regex(R"(\$[\w{(])")))
    return reject_value(key, "expected a path without $NAME, because variables are not expanded");
  value = (errors_.file.parent_path() / text).lexically_normal();
  if (!value.has_filename()) value = value.parent_path();
}

void TableReader::read_size(const std::string& key, uint64_t& value, uint64_t minimum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const auto size = parse_size(node->value_exact<std::string>().value_or(""));
  if (!size || *size < minimum) {
    return reject_value(
        key, fmt::format("expected a size with a unit, at least \"{}\"", format_exact_size(minimum)));
  }
  value = *size;
}

void TableReader::read_duration(const std::string& key, Duration& value, Duration minimum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const auto duration = parse_duration(node->value_exact<std::string>().value_or(""));
  if (!duration || *duration < minimum) {
    return reject_value(
        key, fmt::format("expected a duration with a unit (us, ms, s, min, h or d), at least \"{}ms\"",
                         minimum / 1ms));
  }
  value = *duration;
}

void TableReader::read_table(const std::string& key, const Visitor& visitor) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_table()) return reject_value(key, "expected a table");
  TableReader reader(*node->as_table(), get_key_path(key) + ".", errors_);
  visitor(key, reader);
}

void TableReader::read_named_tables(const std::string& key, const Visitor& visitor) {
  read_table(key, [&](const std::string&, TableReader& reader) {
    for (const auto& [name, node] : reader.table_) reader.read_table(std::string(name.str()), visitor);
  });
}

void TableReader::read_table_array(const std::string& key, const Visitor& visitor) {
  const toml::node* node = find_node(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return;
  if (!node->is_array_of_tables()) return reject_value(key, "expected an array of tables");
  size_t number = 0;
  for (const toml::node& element : *node->as_array()) {
    TableReader reader(*element.as_table(), fmt::format("{}[{}].", get_key_path(key), ++number), errors_);
    visitor(key, reader);
  }
}

void TableReader::reject_value(const std::string& key, std::string_view reason) {
  const toml::node* node = table_.get(key);
  if (node == nullptr) return;
  add_error(*node, fmt::format("{} = {}: {}", get_key_path(key), format_node(*node), reason));
}

void TableReader::reject_table(std::string_view reason) {
  add_error(table_, fmt::format("{}: {}", prefix_.substr(0, prefix_.size() - 1), reason));
}

const toml::node* TableReader::find_node(const std::string& key) {
  known_keys_.insert(key);
  return table_.get(key);
}

std::optional<int64_t> TableReader::find_integer(const std::string& key, int64_t minimum, int64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const auto integer = node->value_exact<int64_t>();
  if (integer && *integer >= minimum && *integer <= maximum) return integer;
  reject_value(key, fmt::format("expected an integer from {} to {}, without quotes", minimum, maximum));
  return std::nullopt;
}

void TableReader::add_error(const toml::node& node, std::string_view message) {
  errors_.messages.push_back(
      fmt::format("{}:{}: {}", errors_.file.string(), node.source().begin.line, message));
}

}  // namespace redoguard
