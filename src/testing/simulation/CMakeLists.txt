if(NOT REDOGUARD_TESTS)
  return()
endif()
redoguard_add_component(simulation TEST_SHARDS 16
  DEPENDS redoguard_simulated_environment redoguard_instance redoguard_operator redoguard_storage redoguard_collector)

execute_process(COMMAND git rev-parse --short HEAD WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
add_executable(redoguard_simulator main.cc)
target_compile_definitions(redoguard_simulator PRIVATE REDOGUARD_COMMIT="${commit}")
target_link_libraries(redoguard_simulator PRIVATE redoguard_simulation)
