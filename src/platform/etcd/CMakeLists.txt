find_package(CURL REQUIRED GLOBAL)
redoguard_add_component(etcd DEPENDS redoguard_config CURL::libcurl TEST_DEPENDS redoguard_io)
