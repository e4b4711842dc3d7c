redoguard_add_component(snapshot DEPENDS redoguard_protocol TEST_DEPENDS redoguard_apply redoguard_simulated_environment
                        redoguard_storage)
