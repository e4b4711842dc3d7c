redoguard_add_component(writer DEPENDS redoguard_log redoguard_fiber
                        TEST_DEPENDS redoguard_simulated_environment redoguard_sql redoguard_tree_testing)
