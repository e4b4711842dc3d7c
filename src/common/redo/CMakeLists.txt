redoguard_add_component(redo DEPENDS redoguard_base zstd)
