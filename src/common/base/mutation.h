#pragma once

namespace redoguard {

// Deliberate protocol bugs that the simulator must detect. Without REDOGUARD_MUTATIONS they compile to
// nothing.
enum class Mutation {
  kNone,
  kAcknowledgeOwnStreamOnly,
  kCutSynchronousStandbyAtWatermark,
  kPlainLamportClock,
  kNonTransitiveVectors,
  kRevealWithoutProtection,
  kIgnoreAsynchronousApplyLimit,
  kSkipBarrier,
  kSkipFollowerTruncation,
  kWriteUnprotectedPage,
  kShipPartialRecord,
  kForwardBeforeAccepted,
  kTransferBeforeAccepted,
  kAnswerBeforeAccepted,
  kValuesRepeatScn,
  kCommitBelowValues,
  kOmitValueDependency,
  kRefuseWithoutOutcomeRecords,
  kRecomputeCut,
  kVoteWithOldStoreMember,
  kSkipHorizonCheck,
  kDeleteBeforeRetention,
  kSeedWithoutSegments,
  kRewindIgnoresDeletion,
  kRelocateWithoutComparison,
  kFenceDiscardsAccepted,
  kStandbyAcknowledgesAccepted,
  kDeleteWithinHorizon,
  kResetErasesValues,
  kShipBeforeAccepted,
  kShipEarlyToAll,
  kShipEarlyBeforeBarrier,
  kReplyWithoutPrimaryFlush,
  kApplyWithoutPrimaryFlush,
  kChangeTermWithoutDrain,
  kStandbyAheadIsEligible,
  kRestartWithoutTailCopy,
  kCopyTailsInEveryMode,
  kKeepPartialTailCopy,
  kRevealKeptRecords,
  kRestartedStandbyHoldsTerm,
  kIgnorePreviousCut,
  kReadLastTermOnly,
  kRetireBeforeBarrier,
  kForceWithoutFence,
  kRestartedStandbyGrants,
  kFencedStandbyGrants,
  kFenceSkipsEmptySite,
  kSkipGrantWait,
  kIgnorePromotionAge,
};

#ifdef REDOGUARD_MUTATIONS
inline Mutation enabled_mutation = Mutation::kNone;
inline bool is_mutation_enabled(Mutation mutation) { return enabled_mutation == mutation; }
#else
constexpr bool is_mutation_enabled(Mutation /*mutation*/) { return false; }
#endif

}  // namespace redoguard
