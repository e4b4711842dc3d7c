redoguard_add_component(sql DEPENDS redoguard_redo absl::time pg_query)
