redoguard_add_component(disk REPLACEABLE uring_disk.cc DEPENDS redoguard_files redoguard_runtime uring TEST_DEPENDS redoguard_io)

if(REDOGUARD_TESTS)
  add_executable(storage_benchmark storage_benchmark_main.cc)
  if(NOT REDOGUARD_SANITIZERS)
    target_link_libraries(storage_benchmark PRIVATE mimalloc)
  endif()
  target_link_libraries(storage_benchmark PRIVATE redoguard_disk redoguard_io redoguard_storage)
endif()
