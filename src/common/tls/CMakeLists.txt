redoguard_add_component(tls DEPENDS redoguard_base ssl crypto)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(redoguard_tls PRIVATE IPSec_MB)
endif()
