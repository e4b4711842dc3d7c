#include "commands/bench/machine_group.h"

#include <absl/strings/escaping.h>

#include <random>

#include "common/base/serialization.h"

namespace redoguard::bench {
namespace {

constexpr Duration kMachinePollInterval = 5ms;
// Covers loading the accounts, and the verification.
constexpr Duration kMessageTimeout = 10min;
constexpr size_t kMaxPartSize = kMebibyte;

struct RunAnnouncement {
  uint64_t seed = 0;
  std::string workload;
};

// The options on which the report and the verification depend.
std::string describe_workload(const BenchSettings& settings) {
  return fmt::format(
      "machines={} endpoints={} rate={} warmup={}ms duration={}ms accounts={} ledgers={} key={} "
      "message_size={} participants={}",
      settings.machine_count, settings.endpoints.size(), settings.rate * settings.machine_count,
      settings.warmup / 1ms, settings.duration / 1ms, settings.account_count, settings.ledger_count,
      static_cast<int>(settings.key_kind), settings.message_size, settings.participant_count);
}

// The fields that Encoder supports.
auto tie_plain_fields(auto& load) {
  return std::tie(load.lookup_latencies_us, load.wrong_lookup_count, load.dropped_count, load.retry_count,
                  load.max_attempt_count, load.longest_attempt_us, load.longest_first_answer_us,
                  load.unexpected_error_count);
}

Bytes encode_result(const RunMeasurements& measurements) {
  const LoadResult& load = measurements.load;
  Bytes message;
  Encoder encoder(message);
  const auto write_values = [&](const auto&... values) { (encoder.write_value(values), ...); };
  std::apply(write_values, tie_plain_fields(load));
  write_values(measurements.start_time, load.errors.size());
  for (const auto& [sqlstate, summary] : load.errors) write_values(sqlstate, summary);
  std::ranges::for_each(load.payments, write_values);
  return message;
}

Result<LoadResult> decode_result(ByteSpan message, const BenchSettings& settings, TimePoint start_time) {
  LoadResult load;
  Decoder decoder(message);
  const auto read_values = [&](auto&... values) { (decoder.read_value(values), ...); };
  std::apply(read_values, tie_plain_fields(load));
  TimePoint sender_start_time;
  size_t error_count = 0;
  read_values(sender_start_time, error_count);
  for (std::string sqlstate; error_count > 0 && !decoder.is_truncated(); --error_count) {
    read_values(sqlstate);
    read_values(load.errors[sqlstate]);
  }
  bool is_valid = !decoder.is_truncated();
  while (is_valid && decoder.get_remaining_size() > 0) {
    PaymentRecord& payment = load.payments.emplace_back();
    read_values(payment);
    payment.scheduled_time_ns += (start_time - sender_start_time).count();
    is_valid = !decoder.is_truncated() && payment.endpoint_index < settings.endpoints.size() &&
               std::max(payment.debtor_id, payment.creditor_id) <= settings.account_count;
  }
  if (is_valid) return load;
  return make_error(ErrorCode::kCorruption, "malformed result in bench_messages: size={}", message.size());
}

}  // namespace

Result<> MachineGroup::send_message(MessageKind kind, ByteSpan message) {
  // Part 0 is stored last, so it shows that the message is complete.
  for (size_t part = message.size() / kMaxPartSize + 1; part-- > 0;) {
    const auto result = session_.execute(
        fmt::format("INSERT INTO bench_messages VALUES ({}, {}, {}, {}, '{}') ON CONFLICT DO NOTHING",
                    run_id_, static_cast<int>(kind), settings_.machine_number, part,
                    absl::Base64Escape(Bytes(message.substr(part * kMaxPartSize, kMaxPartSize)))));
    if (!result) return tl::unexpected(result.error());
  }
  return {};
}

Result<std::optional<Bytes>> MachineGroup::find_message(uint32_t machine_number, MessageKind kind) {
  std::optional<Bytes> message;
  for (size_t part = 0; !message || message->size() == part * kMaxPartSize; ++part) {
    const auto rows = session_.execute(fmt::format(
        "SELECT content FROM bench_messages WHERE run_id = {} AND kind = {} AND machine = {} AND part = {}",
        run_id_, static_cast<int>(kind), machine_number, part));
    if (!rows) return tl::unexpected(rows.error());
    Bytes content;
    if (PQntuples(rows->get()) == 0 || !absl::Base64Unescape(PQgetvalue(rows->get(), 0, 0), &content))
      return std::nullopt;
    (message ? *message : message.emplace()).append(content);
  }
  return message;
}

Result<Bytes> MachineGroup::wait_for_message(uint32_t machine_number, MessageKind kind) {
  for (const TimePoint deadline = Clock::now() + kMessageTimeout; Clock::now() < deadline;) {
    Result<std::optional<Bytes>> message = find_message(machine_number, kind);
    if (!message) return tl::unexpected(message.error());
    if (std::optional<Bytes>& content = *message) return std::move(*content);
    std::this_thread::sleep_for(kMachinePollInterval);
  }
  return make_error(ErrorCode::kTimeout, "--machine {} has not answered within {} s", machine_number,
                    kMessageTimeout / 1s);
}

Result<> MachineGroup::announce_run(uint64_t run_id) {
  run_id_ = run_id;
  const TableDefinition table{
      .name = "bench_messages",
      .columns = "run_id bigint, kind integer, machine integer, part integer, content text NOT NULL",
      .key_columns = "run_id, kind, machine, part",
      .is_dropped_by_reset = false};
  return create_tables(settings_, {&table, 1}).and_then([this] {
    return send_message(MessageKind::kAnnouncement,
                        encode_value(RunAnnouncement{settings_.seed, describe_workload(settings_)}));
  });
}

Result<Bytes> MachineGroup::wait_for_announcement() {
  int64_t heartbeat_number = 0;
  for (const TimePoint deadline = Clock::now() + kMessageTimeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(10 * kMachinePollInterval);
    Result<std::optional<Bytes>> announcement =
        session_.execute("SELECT run_id, heartbeat_number FROM bench_runs ORDER BY run_id DESC LIMIT 1")
            .and_then([&](const QueryResult& rows) -> Result<std::optional<Bytes>> {
              if (PQntuples(rows.get()) == 0) return std::nullopt;
              const uint64_t previous_run_id = std::exchange(run_id_, get_integer(rows.get(), 0, 0));
              const int64_t previous_number = std::exchange(heartbeat_number, get_integer(rows.get(), 0, 1));
              if (run_id_ != previous_run_id || heartbeat_number == previous_number) return std::nullopt;
              return find_message(1, MessageKind::kAnnouncement);
            });
    // 42P01: machine 1 has not created the tables yet.
    if (!announcement && session_.get_last_sqlstate() != "42P01") return tl::unexpected(announcement.error());
    if (const std::optional<Bytes> content = announcement.value_or(std::nullopt)) return *content;
  }
  return make_error(ErrorCode::kTimeout, "--machine 1 has not started a run within {} s",
                    kMessageTimeout / 1s);
}

Result<uint64_t> MachineGroup::join_run() {
  const Result<RunAnnouncement> announcement = wait_for_announcement().and_then(
      [](const Bytes& message) { return decode_value<RunAnnouncement>(message); });
  if (!announcement) return tl::unexpected(announcement.error());
  if (announcement->workload != describe_workload(settings_)) {
    return make_error(ErrorCode::kInvalidArgument, "--machine 1 has {}, but this machine has {}",
                      announcement->workload, describe_workload(settings_));
  }
  settings_.seed = announcement->seed;
  // Two processes with one number would send the same payment_id values.
  const Bytes token = std::to_string(std::random_device()());
  const Result<Bytes> stored_token = send_message(MessageKind::kClaim, token).and_then([this] {
    return wait_for_message(settings_.machine_number, MessageKind::kClaim);
  });
  if (!stored_token) return tl::unexpected(stored_token.error());
  if (*stored_token == token) return run_id_;
  return make_error(ErrorCode::kConflict, "another process has --machine {} in run_id={}",
                    settings_.machine_number, run_id_);
}

Result<> MachineGroup::wait_for_start() {
  for (uint32_t number = 2; settings_.is_first_machine() && number <= settings_.machine_count; ++number) {
    if (const auto ready = wait_for_message(number, MessageKind::kReady); !ready)
      return tl::unexpected(ready.error());
  }
  return send_message(MessageKind::kReady, {}).and_then([this] {
    return wait_for_message(1, MessageKind::kReady).map([](const Bytes&) {});
  });
}

Result<> MachineGroup::collect_results(RunMeasurements& measurements) {
  for (uint32_t number = 2; number <= settings_.machine_count; ++number) {
    Result<LoadResult> load =
        wait_for_message(number, MessageKind::kResult).and_then([&](const Bytes& message) {
          return decode_result(message, settings_, measurements.start_time);
        });
    if (!load) return tl::unexpected(load.error());
    measurements.load.merge_result(std::move(*load));
  }
  return session_
      .execute(fmt::format("DELETE FROM bench_messages WHERE run_id = {} AND kind = {}", run_id_,
                           static_cast<int>(MessageKind::kResult)))
      .map([](const QueryResult&) {});
}

Result<> MachineGroup::announce_verdict(bool is_passed) {
  return send_message(MessageKind::kVerdict, encode_value(is_passed));
}

Result<bool> MachineGroup::submit_result(const RunMeasurements& measurements) {
  return send_message(MessageKind::kResult, encode_result(measurements))
      .and_then([this] { return wait_for_message(1, MessageKind::kVerdict); })
      .and_then([](const Bytes& verdict) { return decode_value<bool>(verdict); });
}

}  // namespace redoguard::bench
