find_package(CURL REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED GLOBAL)
redoguard_add_component(object_store DEPENDS redoguard_config CURL::libcurl OpenSSL::Crypto)
