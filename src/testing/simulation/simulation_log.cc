#include "testing/simulation/simulation_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "common/runtime/rpc.h"

namespace redoguard {
namespace {

// The text before the first colon, with each number replaced by N.
std::string get_branch_name(std::string_view text) {
  std::string name;
  for (const char character : text.substr(0, text.find(':'))) {
    const bool is_digit = character >= '0' && character <= '9';
    if (!is_digit || !name.ends_with('N')) name.push_back(is_digit ? 'N' : character);
  }
  return name;
}

}  // namespace

class SimulationLog::Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  Sink(Environment& environment, bool is_printing) : environment_(environment), is_printing_(is_printing) {}

  std::map<std::string, uint64_t> branch_counts;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    if (message.level >= spdlog::level::info) ++branch_counts[get_branch_name(text)];
    if (!is_printing_) return;
    const SimulatedLoop* loop = environment_.get_current_loop();
    fmt::print("{:10.6f} {:<22} {}\n",
               std::chrono::duration<double>(environment_.get_scheduler().get_time()).count(),
               loop == nullptr ? "-" : loop->get_process().get_host().get_name() + "/" + loop->get_name(),
               text);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  Environment& environment_;
  bool is_printing_;
};

SimulationLog::SimulationLog(Environment& environment, TraceLevel trace_level)
    : sink_(std::make_shared<Sink>(environment, trace_level != TraceLevel::kNone)) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulation", sink_));
  spdlog::set_level(trace_level >= TraceLevel::kOperations ? spdlog::level::debug : spdlog::level::info);
  if (trace_level < TraceLevel::kMessages) return;
  environment.get_network().add_observer([](const Host& source, const Host&, const Message& message) {
    spdlog::debug("message: source={} type={} request_id={} header_size={} payload_size={} {}",
                  source.get_name(), message.type, message.request_id, message.header.size(),
                  message.payload.size(),
                  message.type == kErrorMessageType ? decode_value<Error>(message.header)->message : "");
  });
}

SimulationLog::~SimulationLog() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("none")); }

std::vector<BranchCount> SimulationLog::get_branch_counts() const {
  std::vector<BranchCount> counts;
  for (const auto& [name, count] : sink_->branch_counts) counts.push_back({name, count});
  return counts;
}

}  // namespace redoguard
