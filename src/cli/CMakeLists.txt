add_executable(redoguard main.cc)
target_compile_definitions(redoguard PRIVATE REDOGUARD_VERSION="${PROJECT_VERSION}")
if(NOT REDOGUARD_SANITIZERS)
  # No symbol of mimalloc is referenced by name: it replaces malloc and operator new.
  target_link_libraries(redoguard PRIVATE -Wl,--push-state,--no-as-needed mimalloc -Wl,--pop-state)
endif()
target_link_libraries(redoguard PRIVATE redoguard_config $<TARGET_NAME_IF_EXISTS:redoguard_admin>
  $<TARGET_NAME_IF_EXISTS:redoguard_tools> $<TARGET_NAME_IF_EXISTS:redoguard_bench>)
