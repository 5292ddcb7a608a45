# Linux has the script packaging/refract-browser.
if(WIN32)
  set(list ${PROJECT_SOURCE_DIR}/packaging/browser-settings.txt)
  file(READ ${list} settings)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${list})
  file(CONFIGURE OUTPUT settings.inc CONTENT "R\"list(@settings@)list\"" @ONLY)

  refract_program(refract-browser refract_io_system nlohmann_json::nlohmann_json)
  target_include_directories(refract-browser PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  enable_language(RC)
  target_sources(refract-browser PRIVATE ../refract-client/windows/resources.rc)
endif()
