# Defines the library redoguard_NAME from the *.cc files of the calling directory, and the test program
# NAME_test from its *_test.cc files. Files named main.cc, *_main.cc or *_fuzzer.cc belong to neither.
function(redoguard_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|[/_]main|_fuzzer)\\.cc$")

  set(scope INTERFACE)
  if(sources)
    set(scope PUBLIC)
    add_library(redoguard_${name} STATIC ${sources})
  else()
    add_library(redoguard_${name} INTERFACE)
  endif()
  target_include_directories(redoguard_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(redoguard_${name} ${scope} ${component_DEPENDS})

  if(REDOGUARD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE redoguard_${name} ${component_TEST_DEPENDS} GTest::gmock_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
