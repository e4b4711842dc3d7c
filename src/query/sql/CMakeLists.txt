redoguard_add_component(sql TEST_SHARDS 4
  SUBDIRECTORIES types parser functions table binder catalog access planner executor routine
  DEPENDS redoguard_tree absl::time absl::function_ref absl::hash absl::cleanup crypto pg_query re2 zstd
  TEST_DEPENDS redoguard_tree_testing)
target_compile_definitions(redoguard_sql PRIVATE REDOGUARD_VERSION="${PROJECT_VERSION}")
