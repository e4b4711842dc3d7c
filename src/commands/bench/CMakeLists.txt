pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET GLOBAL libpq)
redoguard_add_component(bench DEPENDS redoguard_config redoguard_tls PkgConfig::LIBPQ OpenSSL::SSL)
