if(REDOGUARD_TESTS)
  redoguard_add_component(simulated_environment DEPENDS redoguard_runtime)
endif()
