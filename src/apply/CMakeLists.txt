redoguard_add_component(apply DEPENDS redoguard_protocol TEST_DEPENDS redoguard_simulated_environment)

if(REDOGUARD_TESTS)
  add_executable(apply_benchmark apply_benchmark_main.cc)
  target_link_libraries(apply_benchmark PRIVATE $<$<NOT:$<BOOL:${REDOGUARD_SANITIZERS}>>:mimalloc>
                        redoguard_apply redoguard_io)
endif()
