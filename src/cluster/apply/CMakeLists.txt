redoguard_add_component(apply DEPENDS redoguard_protocol TEST_DEPENDS redoguard_simulated_environment redoguard_storage)

if(REDOGUARD_TESTS)
  add_executable(apply_benchmark apply_benchmark_main.cc)
  if(NOT REDOGUARD_SANITIZERS)
    target_link_libraries(apply_benchmark PRIVATE mimalloc)
  endif()
  target_link_libraries(apply_benchmark PRIVATE redoguard_apply redoguard_io redoguard_storage)
endif()
