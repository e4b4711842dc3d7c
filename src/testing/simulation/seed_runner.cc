#include "testing/simulation/seed_runner.h"

#include <absl/time/time.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <map>

#include "common/base/check.h"
#include "common/base/serialization.h"

namespace redoguard {
namespace {

constexpr size_t kMaxErrorOutputSize = 4000;

using TemporaryFile = std::unique_ptr<FILE, int (*)(FILE*)>;

struct Child {
  uint64_t seed;
  TemporaryFile result_file{std::tmpfile(), std::fclose};
  TemporaryFile error_file{std::tmpfile(), std::fclose};
};

Bytes read_file(FILE* file) {
  std::fseek(file, 0, SEEK_END);
  Bytes content(std::ftell(file), '\0');
  std::fseek(file, 0, SEEK_SET);
  content.resize(std::fread(content.data(), 1, content.size(), file));
  return content;
}

// SIGVTALRM ends a process that loops inside one event.
void restart_stall_timer(Duration timeout) {
  const itimerval timer{.it_value = absl::ToTimeval(absl::FromChrono(timeout))};
  setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

[[noreturn]] void run_child(SimulationOptions options, const Child& child) {
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CORE, &core_limit);
  options.on_progress = [timeout = options.stall_timeout] { restart_stall_timer(timeout); };
  options.on_progress();
  dup2(fileno(child.error_file.get()), STDERR_FILENO);
  const Bytes result = encode_value(run_simulation(options));
  std::fwrite(result.data(), 1, result.size(), child.result_file.get());
  std::fflush(nullptr);
  _exit(0);
}

SimulationResult collect_result(const Child& child, int wait_status) {
  if (auto result = decode_value<SimulationResult>(read_file(child.result_file.get()))) return *result;
  return {child.seed, fmt::format("process died: {} {}",
                                  WIFSIGNALED(wait_status) ? strsignal(WTERMSIG(wait_status)) : "exit",
                                  read_file(child.error_file.get()).substr(0, kMaxErrorOutputSize))};
}

}  // namespace

void run_seeds(SimulationOptions options, uint64_t seed_count, size_t job_count,
               const std::function<bool(const SimulationResult&)>& on_result) {
  std::map<pid_t, Child> children;
  while (seed_count > 0 || !children.empty()) {
    if (seed_count > 0 && children.size() < job_count) {
      Child child{options.seed};
      REDOGUARD_CHECK(child.result_file && child.error_file, "tmpfile: {}", std::strerror(errno));
      std::fflush(nullptr);
      const pid_t process_id = fork();
      REDOGUARD_CHECK(process_id >= 0, "fork: {}", std::strerror(errno));
      if (process_id == 0) run_child(options, child);
      children.emplace(process_id, std::move(child));
      ++options.seed;
      --seed_count;
      continue;
    }
    int wait_status = 0;
    const auto child = children.extract(wait(&wait_status));
    if (child && !on_result(collect_result(child.mapped(), wait_status))) seed_count = 0;
  }
}

const std::vector<std::pair<std::string, Mutation>>& get_mutation_names() {
  static const std::vector<std::pair<std::string, Mutation>> kNames{
      {"acknowledge-own-stream-only", Mutation::kAcknowledgeOwnStreamOnly},
      {"cut-synchronous-standby-at-watermark", Mutation::kCutSynchronousStandbyAtWatermark},
      {"plain-lamport-clock", Mutation::kPlainLamportClock},
      {"non-transitive-vectors", Mutation::kNonTransitiveVectors},
      {"reveal-without-protection", Mutation::kRevealWithoutProtection},
      {"ignore-asynchronous-apply-limit", Mutation::kIgnoreAsynchronousApplyLimit},
      {"skip-barrier", Mutation::kSkipBarrier},
      {"skip-follower-truncation", Mutation::kSkipFollowerTruncation},
      {"write-unprotected-page", Mutation::kWriteUnprotectedPage},
      {"ship-partial-record", Mutation::kShipPartialRecord},
      {"forward-before-accepted", Mutation::kForwardBeforeAccepted},
      {"transfer-before-accepted", Mutation::kTransferBeforeAccepted},
      {"answer-before-accepted", Mutation::kAnswerBeforeAccepted},
      {"values-repeat-scn", Mutation::kValuesRepeatScn},
      {"commit-below-values", Mutation::kCommitBelowValues},
      {"omit-value-dependency", Mutation::kOmitValueDependency},
      {"refuse-without-outcome-records", Mutation::kRefuseWithoutOutcomeRecords},
      {"recompute-cut", Mutation::kRecomputeCut},
      {"seed-without-segments", Mutation::kSeedWithoutSegments},
      {"vote-with-old-store-member", Mutation::kVoteWithOldStoreMember},
      {"fence-discards-accepted", Mutation::kFenceDiscardsAccepted},
      {"reset-erases-values", Mutation::kResetErasesValues},
      {"fence-skips-empty-site", Mutation::kFenceSkipsEmptySite},
  };
  return kNames;
}

}  // namespace redoguard
