if(REFRACT_STATION)
  pkg_check_modules(qr REQUIRED IMPORTED_TARGET libqrencode libpng)
  refract_program(refractctl refract_io_station refract_cover_learn refract_io_capture
                  refract_io_survey refract_census refract_changes refract_rehearsal
                  refract_invitation_packer PkgConfig::qr)
  # Its files share large headers, which would otherwise be a third of the demo's build. The sanitizer
  # build keeps them apart, since clang-tidy needs a command for each.
  if(NOT REFRACT_SANITIZE)
    set_target_properties(refractctl PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 10)
  endif()
  install(TARGETS refractctl COMPONENT station)

  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
  file(READ status_page.html page)
  file(CONFIGURE OUTPUT status_page.inc CONTENT "R\"page(@page@)page\"" @ONLY)
  target_include_directories(refractctl PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endif()
