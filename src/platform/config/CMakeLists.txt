pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
redoguard_add_component(config DEPENDS redoguard_files redoguard_protocol absl::time PkgConfig::tomlplusplus)
