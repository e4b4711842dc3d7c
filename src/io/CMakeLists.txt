find_package(OpenSSL REQUIRED GLOBAL)
redoguard_add_component(io DEPENDS redoguard_config OpenSSL::SSL)
