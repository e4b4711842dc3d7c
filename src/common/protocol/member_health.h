#pragma once

// What an instance reports to its site's storage with every request to join or to renew its lease.

#include <string>
#include <vector>

#include "common/base/identifiers.h"
#include "common/base/serialization.h"
#include "common/base/time.h"

namespace redoguard {

struct ReceiverHealth {
  bool is_probed = false;  // An instance of the primary knows and reaches this one.
  // An instance of the primary gets answers from this one, but none from the site's receiver.
  bool is_requested = false;
  // This instance is the receiver, and has sent acknowledgements throughout the last kReceiverLinkTimeout.
  bool is_acknowledging = false;
};

struct MemberHealth {
  bool has_stalled_loop = false;
  std::vector<InstanceId> unreachable_instances;  // Of the own site, whether members or not.
  ReceiverHealth receiver;
  Duration store_downtime{};                 // Since the configuration store last answered this instance.
  std::vector<std::string> reachable_sites;  // Their ingests answer. Empty on a site with one instance.
  // In a request to join: the instances with which its log or writer still lacks a connection.
  Since<7, std::vector<InstanceId>> unprepared_instances;
};

}  // namespace redoguard
