redoguard_add_component(base
  DEPENDS fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector
          absl::strings isal Threads::Threads)
