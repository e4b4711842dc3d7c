#pragma once

#include <openssl/types.h>

#include <memory>

#include "common/base/bytes.h"

namespace redoguard {

// Identifies the result of a statement: a short result by its bytes, a long one by their SHA-256.
class ResultDigest {
 public:
  void add_row(ByteSpan encoded_row);
  // Like add_row, but reports a wide row to the current sql::WorkMeter, so it may yield and throw.
  void add_metered_row(ByteSpan encoded_row);
  // The digest of the rows so far and of the command tag's `row_count`. More rows may follow.
  [[nodiscard]] Bytes compute_digest(uint64_t row_count) const;

 private:
  struct HashDeleter {
    void operator()(EVP_MD_CTX* hash) const;
  };
  using HashPointer = std::unique_ptr<EVP_MD_CTX, HashDeleter>;

  Bytes short_result_;
  HashPointer hash_;
};

}  // namespace redoguard
