#include "testing/simulation/payment_program.h"

#include "common/base/serialization.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

// A few accounts share a leaf, so that some payments conflict and others are independent.
constexpr size_t kAccountPaddingSize = 980;
constexpr ByteSpan kSchemaKey = "schema";
constexpr uint64_t kFirstBatchRow = 1000;
constexpr uint64_t kBatchRowCount = 60;

Bytes make_key(uint64_t number) { return Bytes(get_object_bytes(__builtin_bswap64(number))); }

uint64_t parse_key(ByteSpan key) { return __builtin_bswap64(load_unaligned<uint64_t>(key.data())); }

Bytes make_padding(uint64_t number, size_t size) { return Bytes(size, static_cast<char>(1 + number % 251)); }

Bytes make_scratch_value(uint64_t number) { return make_padding(number, number * 1777 % 12'000); }

template <typename Row>
Bytes encode_row(const Row& row, uint64_t number, size_t padding_size) {
  return encode_value(row) + make_padding(number, padding_size);
}

template <typename Row>
Row decode_row(ByteSpan value, uint64_t number) {
  Row row;
  Decoder decoder(value);
  decoder.read_value(row);
  if (decoder.is_truncated() || !value.ends_with(make_padding(number, decoder.get_remaining_size()))) {
    throw TreeError(ErrorCode::kCorruption, fmt::format("damaged row: key={} size={}", number, value.size()));
  }
  return row;
}

template <typename Row>
std::optional<Row> find_row(TreeStore& store, const TreeId& tree, uint64_t number) {
  const std::optional<ByteSpan> value = store.find_value(tree, make_key(number));
  return value ? std::optional(decode_row<Row>(*value, number)) : std::nullopt;
}

AccountRow read_account(TreeStore& store, const Schema& schema, uint32_t account) {
  const auto row = find_row<AccountRow>(store, schema.accounts, account);
  if (!row) throw TreeError(ErrorCode::kCorruption, fmt::format("absent account: account={}", account));
  return *row;
}

// Like the SQL layer, this depends on the guard page only. The guard's stamp names a version of the schema.
std::optional<Schema> find_schema(TreeStore& store, std::map<uint64_t, Schema>& cache) {
  const uint64_t stamp = store.get_catalog_stamp().value_or(0);
  if (stamp == 0) return std::nullopt;
  if (const auto found = cache.find(stamp); found != cache.end()) return found->second;
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, kSchemaKey);
  if (!value) throw TreeError(ErrorCode::kCorruption, fmt::format("absent schema: catalog_stamp={}", stamp));
  return cache[stamp] = decode_value<Schema>(*value).value();
}

void store_schema(TreeStore& store, const Schema& schema) {
  store.put_row(kCatalogTree, kSchemaKey, encode_value(schema));
  store.bump_catalog_stamp();
}

void create_schema(TreeStore& store, uint64_t account_count) {
  const Schema schema{store.create_tree(), store.create_tree(), store.create_tree()};
  for (uint64_t account = 0; account < account_count; ++account) {
    store.put_row(schema.accounts, make_key(account), encode_row(AccountRow{}, account, kAccountPaddingSize));
  }
  store_schema(store, schema);
}

uint64_t change_balance(TreeStore& store, const Schema& schema, uint32_t account, int64_t amount,
                        PaymentId id) {
  const AccountRow old_row = find_row<AccountRow>(store, schema.accounts, account).value_or(AccountRow{});
  const AccountRow row{old_row.balance + amount, old_row.version + 1, id};
  store.put_row(schema.accounts, make_key(account), encode_row(row, account, kAccountPaddingSize));
  return row.version;
}

// Like a SQL payment, this changes the balances first, so a duplicate key rolls writes back.
bool make_payment(TreeStore& store, const Schema& schema, const Program& program, PaymentRow& row) {
  const Payment& payment = program.payment;
  row = {payment, program.attempt_index,
         change_balance(store, schema, payment.source, -payment.amount, payment.id),
         change_balance(store, schema, payment.destination, payment.amount, payment.id)};
  if (store.insert_row(schema.payments, make_key(payment.id),
                       encode_row(row, payment.id, payment.message_size))) {
    return true;
  }
  row = find_row<PaymentRow>(store, schema.payments, payment.id).value_or(PaymentRow{});
  return false;
}

void scan_tree(TreeStore& store, const TreeId& tree,
               const std::function<void(uint64_t, ByteSpan)>& visit_row) {
  for (TreeCursor cursor(store, tree); cursor.advance_row();) {
    if (const std::optional<ByteSpan> value = cursor.read_value())
      visit_row(parse_key(cursor.get_key()), *value);
  }
}

void run_query(TreeStore& store, const Schema& schema, const Query& query, QueryResult& result) {
  for (const PaymentId id : query.payment_ids)
    result.payments[id] = find_row<PaymentRow>(store, schema.payments, id);
  if (query.scans_accounts) {
    scan_tree(store, schema.accounts, [&](uint64_t account, ByteSpan value) {
      result.accounts[account] = decode_row<AccountRow>(value, account);
    });
  }
  if (query.scans_payments) {
    scan_tree(store, schema.payments,
              [&](PaymentId id, ByteSpan value) { result.payments[id] = decode_row<PaymentRow>(value, id); });
  }
  if (query.scans_scratch) {
    uint64_t batch_row_count = 0;
    scan_tree(store, schema.scratch, [&](uint64_t number, ByteSpan value) {
      batch_row_count += number >= kFirstBatchRow ? 1 : 0;
      if (value == make_scratch_value(number)) return;
      throw TreeError(ErrorCode::kCorruption, fmt::format("damaged scratch row: key={}", number));
    });
    if (batch_row_count % kBatchRowCount != 0) {
      throw TreeError(ErrorCode::kCorruption,
                      fmt::format("partial scratch batch: row_count={}", batch_row_count));
    }
  }
  for (const uint32_t account : query.accounts)
    result.accounts[account] = read_account(store, schema, account);
}

void audit_accounts(TreeStore& store, const Schema& schema, bool scans_payments) {
  QueryResult result;
  run_query(store, schema, {.scans_accounts = true, .scans_payments = scans_payments}, result);
  int64_t total_balance = 0;
  uint64_t change_count = 0;
  for (const auto& [account, row] : result.accounts) {
    total_balance += row.balance;
    change_count += row.version;
  }
  if (total_balance == 0 && (!scans_payments || change_count == 2 * result.payments.size())) return;
  throw TreeError(ErrorCode::kCorruption,
                  fmt::format("failed audit: total_balance={} change_count={} payment_count={}",
                              total_balance, change_count, result.payments.size()));
}

void toggle_scratch_row(TreeStore& store, const Schema& schema, uint64_t number) {
  if (store.erase_row(schema.scratch, make_key(number))) return;
  store.put_row(schema.scratch, make_key(number), make_scratch_value(number));
}

bool run_program(TreeStore& store, std::optional<Schema> schema, const Program& program, PaymentRow& row) {
  if (program.kind == Program::Kind::kCreateSchema) {
    if (!schema) create_schema(store, program.argument);
    return true;
  }
  if (!schema) throw TreeError(ErrorCode::kCorruption, "the schema does not exist");
  if (program.kind == Program::Kind::kPay) return make_payment(store, *schema, program, row);
  if (program.kind == Program::Kind::kAudit) {
    audit_accounts(store, *schema, program.argument != 0);
  } else if (program.kind == Program::Kind::kReplaceScratch) {
    store.drop_tree(schema->scratch);
    schema->scratch = store.create_tree();
    store_schema(store, *schema);
  } else if (program.kind == Program::Kind::kChangeScratchBatch) {
    for (uint64_t index = 0; index < kBatchRowCount; ++index)
      toggle_scratch_row(store, *schema, kFirstBatchRow + index);
  } else {
    toggle_scratch_row(store, *schema, program.argument);
  }
  return true;
}

}  // namespace

bool PaymentExecutor::execute_program(ByteSpan encoded_program, PageAccess& pages, Bytes& output) {
  TreeStore store(pages);
  ProgramOutput result;
  bool is_committed = false;
  try {
    const std::optional<Schema> schema = find_schema(store, schemas_);
    is_committed = !pages.is_incomplete() &&
                   run_program(store, schema, decode_value<Program>(encoded_program).value(), result.row);
  } catch (const TreeError& error) {
    result.error = error.what();
  }
  output.append(encode_value(result));
  return is_committed;
}

QueryResult execute_query(const Query& query, PageAccess& pages) {
  TreeStore store(pages);
  QueryResult result;
  try {
    std::map<uint64_t, Schema> cache;
    if (const std::optional<Schema> schema = find_schema(store, cache))
      run_query(store, *schema, query, result);
  } catch (const TreeError& error) {
    result.error = error.what();
  }
  return result;
}

}  // namespace redoguard
