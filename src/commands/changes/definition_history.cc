#include "commands/changes/definition_history.h"

#include <spdlog/spdlog.h>

namespace redoguard {

DefinitionHistory::DefinitionHistory(const std::vector<Bytes>& definitions, DefinitionFinder find_definitions)
    : find_definitions_(std::move(find_definitions)) {
  for (const Bytes& definition : definitions) add_definition(definition, true);
}

Result<> DefinitionHistory::add_transaction(const std::vector<RowChange>& changes, Epoch epoch,
                                            bool is_committed) {
  if (std::exchange(epoch_, epoch) != epoch) uncommitted_decoder_ = decoder_;
  for (const RowChange& change : changes) {
    if (change.tree_stamp != kCatalogTree.stamp) continue;
    if (change.old_value) add_definition(*change.old_value, is_committed);
    if (change.value) add_definition(*change.value, is_committed);
  }
  const auto is_unknown = [&decoder = *get_decoder(is_committed)](const RowChange& change) {
    return change.operation < RowOperation::kCreateTree && change.tree_stamp != kCatalogTree.stamp &&
           !decoder.find_table_name(change.tree_stamp);
  };
  if (!find_definitions_ || std::ranges::none_of(changes, is_unknown)) return {};
  return std::exchange(find_definitions_, {})().map([this](const std::vector<Bytes>& definitions) {
    std::for_each(definitions.rbegin(), definitions.rend(),
                  [this](const Bytes& definition) { add_definition(definition, true, true); });
  });
}

void DefinitionHistory::add_definition(ByteSpan catalog_value, bool is_committed, bool is_fallback) {
  for (std::shared_ptr<sql::RowDecoder>* decoder : {&uncommitted_decoder_, &decoder_}) {
    if (decoder->use_count() > 1) *decoder = std::make_shared<sql::RowDecoder>(**decoder);
    const Result<> result = (*decoder)->add_catalog_row(catalog_value, is_fallback);
    if (!result) spdlog::warn("skipping a table definition: {}", result.error().message);
    if (!result || !is_committed) return;
  }
}

}  // namespace redoguard
