#pragma once

// The launcher's own files in a member's data directory.

namespace redoguard {

// Allows one start of a new cluster. It holds the cluster token once the member has adopted one.
inline constexpr const char* kBootstrapMarker = "bootstrap";
// The Unix time, in milliseconds, at which the member started without a log.
inline constexpr const char* kLogCreationTimeFile = "log-creation-time";
// Exists from the member's start as a learner until it votes.
inline constexpr const char* kLearnerMarker = "learner";

}  // namespace redoguard
