#include "commands/admin/table_checks.h"

#include <iostream>

#include "commands/tools/unused_pages.h"
#include "commands/tools/value_verifier.h"

namespace redoguard {

TableChecks make_table_checks(const Config& config, Duration timeout) {
  TableChecks checks;
  checks.check_values = [&config, timeout](const std::string& site, const std::vector<StreamRange>& ranges) {
    return BlockingClient::create_client(config).and_then([&](const auto& client) {
      return verify_values(*client, {.sites = {site}, .timeout = timeout, .ranges = ranges}, std::cerr);
    });
  };
  checks.find_unused_scn = [&config, timeout](const std::string& site, const std::vector<PageId>& page_ids) {
    return BlockingClient::create_client(config).and_then(
        [&](const auto& client) { return find_unused_scn(*client, site, page_ids, timeout); });
  };
  return checks;
}

}  // namespace redoguard
