redoguard_add_component(log DEPENDS redoguard_placement redoguard_shipping
                        TEST_DEPENDS redoguard_simulated_environment)
