add_executable(redoguard main.cc)
target_compile_definitions(redoguard PRIVATE REDOGUARD_VERSION="${PROJECT_VERSION}")
if(NOT REDOGUARD_SANITIZERS)
  target_link_libraries(redoguard PRIVATE mimalloc)  # First, so that it replaces malloc and operator new.
endif()
target_link_libraries(redoguard PRIVATE redoguard_admin redoguard_backup redoguard_bench redoguard_dev redoguard_server
  redoguard_tools)
