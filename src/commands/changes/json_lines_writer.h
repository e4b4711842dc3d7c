#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "commands/changes/transaction_sink.h"

namespace redoguard {

// Prints one transaction per line. docs/formats.md describes the fields.
class JsonLinesWriter final : public TransactionSink {
 public:
  explicit JsonLinesWriter(std::ostream& output) : output_(output) {}

  void begin_transaction(const TransactionHeader& header) override;
  void add_change(const DecodedChange& change) override;
  void add_definition_change(const DefinitionChange& change) override;
  void end_transaction() override { output_ << "]}\n"; }
  [[nodiscard]] bool is_open() const override { return output_.good(); }

 private:
  void write_element(const nlohmann::ordered_json& object);

  std::ostream& output_;
  const char* separator_ = "";
};

}  // namespace redoguard
