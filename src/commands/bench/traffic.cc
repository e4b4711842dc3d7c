#include "commands/bench/traffic.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace redoguard::bench {

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent)
    : rank_count_(static_cast<double>(rank_count)),
      exponent_(exponent),
      first_area_(compute_integral(1.5) - 1),
      last_area_(compute_integral(rank_count_ + 0.5)) {}

double ZipfDistribution::compute_integral(double rank) const {
  if (exponent_ == 1) return std::log(rank);
  return std::expm1((1 - exponent_) * std::log(rank)) / (1 - exponent_);
}

double ZipfDistribution::invert_integral(double area) const {
  if (exponent_ == 1) return std::exp(area);
  return std::exp(std::log1p((1 - exponent_) * area) / (1 - exponent_));
}

uint64_t ZipfDistribution::generate_rank(Random& random) const {
  while (true) {
    const double area = first_area_ + random.generate_fraction() * (last_area_ - first_area_);
    const double position = invert_integral(area);
    const double rank = std::clamp(std::round(position), 1.0, rank_count_);
    // The density is convex and decreasing, so the rejected part lies in the lower half of a rank's interval.
    if (position >= rank || area >= compute_integral(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

AccountSelector::AccountSelector(const BenchSettings& settings)
    : settings_(settings),
      ledger_size_(settings.account_count / settings.ledger_count),
      zipf_(ledger_size_, settings.zipf_exponent),
      stride_(static_cast<uint64_t>(ledger_size_ / std::numbers::phi)) {
  while (std::gcd(stride_, uint64_t{ledger_size_}) != 1) ++stride_;
}

std::pair<uint32_t, uint32_t> AccountSelector::select_accounts(Random& random, Duration elapsed) const {
  const uint64_t phase = settings_.hot_set_period > 0s ? elapsed / settings_.hot_set_period : 0;
  const uint64_t offset = scramble_bits(phase + 1) % ledger_size_;
  const auto map_rank = [&](uint64_t rank) {
    return static_cast<uint32_t>(1 + ((rank - 1) * stride_ + offset) % ledger_size_);
  };
  const auto select_account = [&] {
    return map_rank(settings_.distribution == AccountDistribution::kZipf
                        ? zipf_.generate_rank(random)
                        : 1 + random.generate_below(ledger_size_));
  };
  std::pair accounts{select_account(), select_account()};
  if (random.generate_fraction() < settings_.hot_account_share) {
    (random.generate_below(2) == 0 ? accounts.first : accounts.second) = map_rank(1);
  }
  if (const uint32_t ledger_count = settings_.ledger_count; ledger_count > 1) {
    const uint64_t ledger_index = random.generate_below(ledger_count);
    const bool crosses_ledgers = random.generate_fraction() < settings_.cross_ledger_share;
    const uint64_t distance = crosses_ledgers ? 1 + random.generate_below(ledger_count - 1) : 0;
    accounts.first += ledger_index * ledger_size_;
    accounts.second += (ledger_index + distance) % ledger_count * ledger_size_;
  }
  return accounts;
}

ArrivalSchedule::ArrivalSchedule(const BenchSettings& settings, double rate, uint64_t seed)
    : settings_(settings), rate_(rate), random_(seed) {
  advance_schedule();
}

void ArrivalSchedule::advance_schedule() {
  if (rate_ == 0) return;
  const bool is_burst =
      get_next_offset() % settings_.burst_period >= settings_.burst_period - settings_.burst_duration;
  const double rate = is_burst ? rate_ * settings_.burst_factor : rate_;
  offset_ns_ += -std::log1p(-random_.generate_fraction()) * 1e9 / rate;
}

}  // namespace redoguard::bench
