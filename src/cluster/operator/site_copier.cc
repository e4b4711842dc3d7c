#include "cluster/operator/site_copier.h"

#include "cluster/operator/rejoin_attempt.h"
#include "cluster/operator/seed_attempt.h"

namespace redoguard {
namespace {

using Attempt = Task<Result<>> (*)(SiteCopy&);

Task<Result<std::string>> repeat_attempt(OperatorContext& context, std::string site, CopyOptions options,
                                         Attempt attempt) {
  SiteCopy copy{context, std::move(site), std::move(options)};
  Result<> outcome = context.check_site_name(copy.site);
  while (outcome) {
    outcome = co_await fetch_sites(copy);
    if (outcome) outcome = co_await attempt(copy);
    if (outcome) break;
    const Error error = outcome.error();
    outcome = co_await context.wait_before_retry(error);
  }
  if (outcome && (context.settings.is_dry_run || copy.options.is_automatic)) co_return copy.summary;
  if (outcome && copy.options.has_export_file && !copy.has_exported) {
    copy.summary += fmt::format(
        "no export file was written: site {} holds no dropped transactions, or an earlier command has "
        "exported and removed them\n",
        copy.site);
  }
  // copy.reader keeps its hold, because the site has yet to receive the redo since the copy began.
  if (outcome) outcome = co_await context.wait_for_standby(copy.site, copy.record, 24h);
  if (!outcome) co_return make_error(outcome.error().code, "{}{}", copy.summary, outcome.error().message);
  // The barrier is a position from before the wait, during which the primary has written more.
  outcome = co_await context.wait_for_backlog(copy.site, copy.record.configuration.primary_site);
  copy.summary += fmt::format("site {} is a standby in epoch {}", copy.site, copy.record.configuration.epoch);
  if (outcome) co_return copy.summary + " and has caught up";
  co_return make_error(outcome.error().code, "{}, but has not caught up: {}", copy.summary,
                       outcome.error().message);
}

}  // namespace

Task<Result<std::string>> SiteCopier::seed_site(std::string site, CopyOptions options) {
  return repeat_attempt(context_, std::move(site), std::move(options), attempt_seed);
}

Task<Result<std::string>> SiteCopier::rejoin_site(std::string site, CopyOptions options) {
  return repeat_attempt(context_, std::move(site), std::move(options), attempt_rejoin);
}

}  // namespace redoguard
