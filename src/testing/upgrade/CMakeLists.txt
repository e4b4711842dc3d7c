if(NOT REDOGUARD_TESTS)
  return()
endif()

# message_types.h lists the messages of all headers but those whose messages stay within a site.
file(GLOB_RECURSE headers RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*.h)
list(FILTER headers EXCLUDE REGEX "^(testing|cluster/log|cluster/writer)/|/test_|/(durability|handoff|version)_messages")
set(includes "")
set(entries "")
foreach(header IN LISTS headers)
  file(READ ${PROJECT_SOURCE_DIR}/src/${header} content)
  string(REGEX MATCHALL "[^>]\nstruct [A-Za-z]+ {\n  static constexpr uint16_t kType" declarations "${content}")
  if(declarations)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${header})
    string(APPEND includes "#include \"${header}\"\n")
    string(REGEX MATCHALL "struct [A-Za-z]+" names "${declarations}")
    list(TRANSFORM names REPLACE "struct (.*)" " X(\\1)")
    string(JOIN "" entries "${entries}" ${names})
  endif()
endforeach()
file(CONFIGURE OUTPUT message_types.h CONTENT "#pragma once\n${includes}#define REDOGUARD_MESSAGE_TYPES(X)${entries}\n")

redoguard_add_component(upgrade TEST_DEPENDS redoguard_backup redoguard_server)
target_include_directories(upgrade_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(upgrade_test PRIVATE REDOGUARD_REFERENCE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")

# redoguard_next: only these files are compiled again. They precede the libraries, so their definitions win.
set(next_files cluster/shipping/messages.h cluster/shipping/receiver.cc cluster/shipping/redo_ingest.cc
               cluster/storage/redo/tail_recorder.cc common/base/release_versions.cc)
set(next_directory ${CMAKE_CURRENT_BINARY_DIR}/next)
foreach(file IN LISTS next_files)
  add_custom_command(OUTPUT ${next_directory}/${file} DEPENDS ${PROJECT_SOURCE_DIR}/src/${file} next_release.cmake
    COMMAND ${CMAKE_COMMAND} -DINPUT=${PROJECT_SOURCE_DIR}/src/${file} -DOUTPUT=${next_directory}/${file}
            -P ${CMAKE_CURRENT_SOURCE_DIR}/next_release.cmake)
endforeach()
list(TRANSFORM next_files PREPEND ${next_directory}/)
get_target_property(program_libraries redoguard LINK_LIBRARIES)
add_executable(redoguard_next ${PROJECT_SOURCE_DIR}/src/commands/cli/main.cc ${next_files})
target_include_directories(redoguard_next BEFORE PRIVATE ${next_directory})
target_compile_definitions(redoguard_next PRIVATE $<TARGET_PROPERTY:redoguard,COMPILE_DEFINITIONS>)
target_link_libraries(redoguard_next PRIVATE ${program_libraries})
target_link_options(redoguard_next PRIVATE LINKER:--allow-multiple-definition)
# The generated sources do not exist in a directory that is only configured, such as that of clang-tidy.
set_target_properties(redoguard_next PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
