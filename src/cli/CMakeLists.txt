add_executable(redoguard main.cc)
target_compile_definitions(redoguard PRIVATE REDOGUARD_VERSION="${PROJECT_VERSION}")
if(NOT REDOGUARD_SANITIZERS)
  target_link_libraries(redoguard PRIVATE mimalloc)  # First, so that it replaces malloc and operator new.
endif()
target_link_libraries(redoguard PRIVATE redoguard_config $<TARGET_NAME_IF_EXISTS:redoguard_admin>
  $<TARGET_NAME_IF_EXISTS:redoguard_tools> $<TARGET_NAME_IF_EXISTS:redoguard_bench>)
