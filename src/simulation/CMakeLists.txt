if(NOT REDOGUARD_TESTS)
  return()
endif()
add_subdirectory(environment)
