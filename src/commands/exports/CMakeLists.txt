redoguard_add_component(exports DEPENDS redoguard_changes redoguard_encryption redoguard_operator
                        TEST_DEPENDS redoguard_disk redoguard_storage redoguard_tree_testing)
