redoguard_add_component(changes DEPENDS redoguard_apply redoguard_collector redoguard_control redoguard_io redoguard_sql
                        TEST_DEPENDS redoguard_disk redoguard_storage redoguard_tree_testing)
