if(REFRACT_STATION)
  pkg_check_modules(qr REQUIRED IMPORTED_TARGET libqrencode libpng)
  refract_program(refractctl refract_io_station refract_cover_learn refract_io_capture
                  refract_io_survey refract_census refract_changes refract_rehearsal
                  refract_invitation_packer PkgConfig::qr)
  install(TARGETS refractctl COMPONENT station)

  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
  file(READ status_page.html page)
  file(CONFIGURE OUTPUT status_page.inc CONTENT "R\"page(@page@)page\"" @ONLY)
  target_include_directories(refractctl PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endif()
