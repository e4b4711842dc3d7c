redoguard_add_component(server
  DEPENDS redoguard_admin redoguard_disk redoguard_etcd redoguard_etcd_launcher redoguard_instance redoguard_io
          redoguard_collector redoguard_pgwire redoguard_session redoguard_storage PkgConfig::httplib prometheus-cpp-core
  TEST_DEPENDS redoguard_simulated_environment)
if(NOT REDOGUARD_SANITIZERS)
  target_compile_definitions(redoguard_server PRIVATE REDOGUARD_MIMALLOC)
  target_link_libraries(redoguard_server PRIVATE mimalloc)
endif()
