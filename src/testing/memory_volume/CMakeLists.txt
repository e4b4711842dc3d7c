if(REDOGUARD_TESTS)
  redoguard_add_component(memory_volume DEPENDS redoguard_runtime TEST_DEPENDS redoguard_io)

  get_target_property(program_libraries redoguard LINK_LIBRARIES)
  add_executable(redoguard_memory ${PROJECT_SOURCE_DIR}/src/commands/cli/main.cc volume_main.cc)
  target_compile_definitions(redoguard_memory PRIVATE $<TARGET_PROPERTY:redoguard,COMPILE_DEFINITIONS>)
  target_link_libraries(redoguard_memory PRIVATE ${program_libraries} redoguard_disk redoguard_memory_volume)
endif()
