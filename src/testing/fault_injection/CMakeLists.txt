if(REDOGUARD_TESTS)
  get_target_property(program_libraries redoguard LINK_LIBRARIES)
  add_executable(redoguard_faulty ${PROJECT_SOURCE_DIR}/src/commands/cli/main.cc faulty_disk.cc pause_points.cc
                 loop_stall.cc timer_passthrough.cc)
  target_compile_definitions(redoguard_faulty PRIVATE $<TARGET_PROPERTY:redoguard,COMPILE_DEFINITIONS>)
  target_link_libraries(redoguard_faulty PRIVATE ${program_libraries} redoguard_disk)
endif()
