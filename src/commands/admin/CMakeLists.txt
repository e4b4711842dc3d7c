redoguard_add_component(admin
  DEPENDS redoguard_operator redoguard_etcd redoguard_io redoguard_tools)
set_source_files_properties(process_description.cc PROPERTIES COMPILE_DEFINITIONS REDOGUARD_VERSION="${PROJECT_VERSION}")
