redoguard_add_component(disk DEPENDS redoguard_storage uring TEST_DEPENDS redoguard_io)

if(REDOGUARD_TESTS)
  get_target_property(program_libraries redoguard LINK_LIBRARIES)
  add_executable(redoguard_faulty ${PROJECT_SOURCE_DIR}/src/cli/main.cc faulty_disk_main.cc pause_points_main.cc)
  target_compile_definitions(redoguard_faulty PRIVATE $<TARGET_PROPERTY:redoguard,COMPILE_DEFINITIONS>)
  target_link_libraries(redoguard_faulty PRIVATE ${program_libraries} redoguard_disk)

  add_executable(storage_benchmark storage_benchmark_main.cc)
  target_link_libraries(storage_benchmark PRIVATE ${program_libraries} redoguard_disk redoguard_io)
endif()
