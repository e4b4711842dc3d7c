find_package(OpenSSL REQUIRED GLOBAL)
redoguard_add_component(io DEPENDS redoguard_config redoguard_tls lz4 OpenSSL::SSL)
target_compile_definitions(redoguard_io PUBLIC ASIO_NO_DEPRECATED)

if(REDOGUARD_TESTS)
  add_executable(network_benchmark network_benchmark_main.cc)
  target_link_libraries(network_benchmark PRIVATE redoguard_io)
endif()
