#include "query/program/result_digest.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

#include "common/base/check.h"
#include "query/sql/types/work_meter.h"

namespace redoguard {
namespace {

constexpr size_t kMaxShortResultSize = 256;

}  // namespace

void ResultDigest::HashDeleter::operator()(EVP_MD_CTX* hash) const { EVP_MD_CTX_free(hash); }

void ResultDigest::add_row(ByteSpan encoded_row) {
  if (!hash_) {
    if (short_result_.size() + encoded_row.size() <= kMaxShortResultSize) {
      short_result_.append(encoded_row);
      return;
    }
    hash_.reset(EVP_MD_CTX_new());
    REDOGUARD_CHECK(hash_ && EVP_DigestInit_ex(hash_.get(), EVP_sha256(), nullptr) == 1);
    REDOGUARD_CHECK(EVP_DigestUpdate(hash_.get(), short_result_.data(), short_result_.size()) == 1);
  }
  REDOGUARD_CHECK(EVP_DigestUpdate(hash_.get(), encoded_row.data(), encoded_row.size()) == 1);
}

void ResultDigest::add_metered_row(ByteSpan encoded_row) {
  constexpr size_t kChunkSize = 256 * kKibibyte;
  for (; encoded_row.size() > kChunkSize; encoded_row.remove_prefix(kChunkSize)) {
    add_row(encoded_row.substr(0, kChunkSize));
    sql::add_current_cost(kChunkSize);
  }
  add_row(encoded_row);
}

Bytes ResultDigest::compute_digest(uint64_t row_count) const {
  Bytes digest(get_object_bytes(row_count));
  digest.push_back(hash_ ? 'H' : 'S');
  if (!hash_) return digest.append(short_result_);
  const HashPointer copy(EVP_MD_CTX_new());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash_value{};
  REDOGUARD_CHECK(copy && EVP_MD_CTX_copy_ex(copy.get(), hash_.get()) == 1 &&
                  EVP_DigestFinal_ex(copy.get(), hash_value.data(), nullptr) == 1);
  return digest.append(get_object_bytes(hash_value));
}

}  // namespace redoguard
