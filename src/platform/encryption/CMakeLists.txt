find_package(OpenSSL REQUIRED GLOBAL)
redoguard_add_component(encryption DEPENDS redoguard_config OpenSSL::Crypto)
