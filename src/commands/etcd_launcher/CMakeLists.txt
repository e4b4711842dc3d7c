pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
redoguard_add_component(etcd_launcher DEPENDS redoguard_config redoguard_io PkgConfig::httplib)
