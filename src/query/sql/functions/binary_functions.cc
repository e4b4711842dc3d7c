// Hashes, encodings of bytea, and random bytes.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <bit>

#include "query/sql/functions/function_registry.h"
#include "query/sql/types/floating_point.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

Bytes compute_hash(const EVP_MD* algorithm, ByteSpan bytes) {
  constexpr size_t kChunkSize = 64 * kKibibyte;
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> state(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit(state.get(), algorithm) != 1)
    throw_unsupported("a hash function that OpenSSL has disabled");
  while (!bytes.empty()) {
    const ByteSpan chunk = take_bytes(bytes, std::min(bytes.size(), kChunkSize));
    add_current_cost(2 * chunk.size());
    EVP_DigestUpdate(state.get(), chunk.data(), chunk.size());
  }
  Bytes digest(EVP_MD_get_size(algorithm), '\0');
  EVP_DigestFinal(state.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

// OpenSSL would otherwise look the implementation up in each call, under a lock that all threads share.
template <const EVP_MD* (*kGetAlgorithm)()>
const EVP_MD* get_fetched_algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, EVP_MD_get0_name(kGetAlgorithm()), nullptr);
  return algorithm;
}

Value call_md5(const Call& call) {
  return call.arena.copy_bytes(
      absl::BytesToHexString(compute_hash(get_fetched_algorithm<EVP_md5>(), call.get_bytes(0))));
}

template <const EVP_MD* (*kGetAlgorithm)()>
Value call_hash(const Call& call) {
  return call.arena.copy_bytes(compute_hash(get_fetched_algorithm<kGetAlgorithm>(), call.get_bytes(0)));
}

Value call_digest(const Call& call) {
  const std::string name = absl::AsciiStrToLower(abbreviate_text(call.get_bytes(1)));
  if (std::ranges::count(std::array{"md5", "sha1", "sha224", "sha256", "sha384", "sha512"}, name) == 0)
    throw_error(sqlstate::kInvalidParameterValue, "there is no hash algorithm \"{}\"", name);
  return call.arena.copy_bytes(compute_hash(EVP_get_digestbyname(name.c_str()), call.get_bytes(0)));
}

std::string read_encoding_name(const Call& call) {
  std::string name = absl::AsciiStrToLower(abbreviate_text(call.get_bytes(1)));
  if (name != "hex" && name != "base64" && name != "escape")
    throw_error(sqlstate::kInvalidParameterValue, "unrecognized encoding: \"{}\"", name);
  return name;
}

Value call_encode(const Call& call) {
  constexpr size_t kBase64LineSize = 57;
  const std::string name = read_encoding_name(call);
  ByteSpan bytes = call.get_bytes(0);
  if (name == "hex") return call.arena.copy_bytes(absl::BytesToHexString({bytes.data(), bytes.size()}));
  Bytes text;
  while (!bytes.empty()) {
    const ByteSpan line = take_bytes(bytes, std::min(bytes.size(), kBase64LineSize));
    call.context.add_cost(WorkMeter::kOperandCost * line.size());
    if (name == "base64") {
      text.append(absl::Base64Escape({line.data(), line.size()}))
          .append(line.size() == kBase64LineSize ? "\n" : "");
      continue;
    }
    for (const uint8_t byte : line) {
      if (byte == 0 || byte >= 0x80) {
        fmt::format_to(std::back_inserter(text), "\\{:03o}", byte);
      } else {
        text.append(byte == '\\' ? 2 : 1, static_cast<char>(byte));
      }
    }
  }
  return call.arena.copy_bytes(text);
}

Value call_decode(const Call& call) {
  const std::string name = read_encoding_name(call);
  std::string text(call.get_bytes(0));
  if (name == "escape" && text.starts_with("\\x")) throw_invalid_input(TypeId::kBytea, text);
  if (name != "base64")
    return parse_text_value(TypeId::kBytea, name == "hex" ? "\\x" + text : text, {}, call.arena);
  std::erase_if(text, absl::ascii_isspace);
  Bytes bytes;
  if (text.size() % 4 != 0 || !absl::Base64Unescape(text, &bytes))
    throw_error(sqlstate::kInvalidParameterValue, "invalid base64 sequence");
  return call.arena.copy_bytes(bytes);
}

Value call_convert_encoding(const Call& call) {
  const std::string name = absl::AsciiStrToLower(abbreviate_text(call.get_bytes(1)));
  if (name != "utf8" && name != "utf-8") throw_unsupported(fmt::format("the encoding {}", name));
  validate_utf8(call.get_bytes(0));
  return call.arguments[0];
}

Value call_get_byte(const Call& call) {
  const ByteSpan bytes = call.get_bytes(0);
  if (call.get_integer(1) < 0 || call.get_integer(1) >= std::ssize(bytes))
    throw_error(sqlstate::kArraySubscriptError, "index {} out of valid range, 0..{}", call.get_integer(1),
                std::ssize(bytes) - 1);
  return Value::make_integer(static_cast<uint8_t>(bytes[call.get_integer(1)]));
}

// The `integer` of the call is from number_random_calls.
RandomBlock generate_random_block(const Call& call) {
  if (call.context.random == nullptr) throw_unsupported("a random value in this statement");
  call.context.add_cost(8 * WorkMeter::kRowCost);
  return call.context.random->generate_block(call.expression.integer);
}

Value call_random_uuid(const Call& call) {
  Bytes uuid(get_object_bytes(generate_random_block(call)));
  uuid[6] = static_cast<char>((uuid[6] & 0x0F) | 0x40);  // Version 4.
  uuid[8] = static_cast<char>((uuid[8] & 0x3F) | 0x80);  // The variant of RFC 4122.
  return call.arena.copy_bytes(uuid);
}

Value call_random(const Call& call) {
  return make_float(TypeId::kDouble, static_cast<double>(generate_random_block(call)[0] >> 11) * 0x1p-53,
                    call.arena);
}

Value call_random_bytes(const Call& call) {
  const int64_t size = call.get_integer(0);
  if (size < 1 || size > 1024)
    throw_error(sqlstate::kInvalidParameterValue, "size={} must be between 1 and 1024", size);
  Bytes bytes;
  while (std::ssize(bytes) < size) bytes.append(get_object_bytes(generate_random_block(call)));
  return call.arena.copy_bytes(ByteSpan(bytes).substr(0, size));
}

// Bob Jenkins's lookup3, with PostgreSQL's seed. Applications derive the keys of advisory locks from it.
Value call_hashtext(const Call& call) {
  constexpr size_t kBlockSize = 12;
  ByteSpan bytes = call.get_bytes(0);
  add_current_cost(bytes.size());
  std::array<uint32_t, 3> state{};
  state.fill(0x9e3779b9 + 3923095 + static_cast<uint32_t>(bytes.size()));
  const auto add_block = [&state](ByteSpan block, int last_word_shift) {
    std::array<uint32_t, 3> words{};
    block.copy(reinterpret_cast<char*>(words.data()), kBlockSize);
    words[2] <<= last_word_shift;
    for (size_t index = 0; index < state.size(); ++index) state[index] += words[index];
  };
  while (bytes.size() >= kBlockSize) {
    add_block(take_bytes(bytes, kBlockSize), 0);
    for (const int rotation : {4, 6, 8, 16, 19, 4}) {
      state = {state[1], state[2] + state[1], (state[0] - state[2]) ^ std::rotl(state[2], rotation)};
    }
  }
  add_block(bytes, 8);
  for (const int rotation : {14, 11, 25, 16, 4, 14, 24})
    state = {state[1], (state[2] ^ state[1]) - std::rotl(state[1], rotation), state[0]};
  return Value::make_integer(static_cast<int32_t>(state[1]));
}

constexpr auto kBinaryFunctions = std::to_array<FunctionDefinition>({
    {"md5(text) text", call_md5},
    {"md5(bytea) text", call_md5},
    {"hashtext(text) int4", call_hashtext},
    {"sha224(bytea) bytea", call_hash<EVP_sha224>},
    {"sha256(bytea) bytea", call_hash<EVP_sha256>},
    {"sha384(bytea) bytea", call_hash<EVP_sha384>},
    {"sha512(bytea) bytea", call_hash<EVP_sha512>},
    {"digest(text, text) bytea", call_digest},
    {"digest(bytea, text) bytea", call_digest},
    {"encode(bytea, text) text", call_encode},
    {"decode(text, text) bytea", call_decode},
    {"convert_to(text, text) bytea", call_convert_encoding},
    {"convert_from(bytea, text) text", call_convert_encoding},
    {"get_byte(bytea, int4) int4", call_get_byte},
    {"gen_random_uuid uuid_generate_v4() uuid", call_random_uuid, kVolatile},
    {"random() float8", call_random, kVolatile},
    {"gen_random_bytes(int4) bytea", call_random_bytes, kVolatile},
});

}  // namespace

std::span<const FunctionDefinition> get_binary_functions() { return kBinaryFunctions; }

}  // namespace redoguard::sql
