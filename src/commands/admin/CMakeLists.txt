redoguard_add_component(admin
  DEPENDS redoguard_operator redoguard_etcd redoguard_exports redoguard_io redoguard_tools)
target_compile_definitions(redoguard_admin PRIVATE REDOGUARD_VERSION="${PROJECT_VERSION}")
