# An archive of one folder: the program, the manual, and the licences of all that is linked into it.

add_custom_target(archived)
add_dependencies(archived refract-client)
install(PROGRAMS $<TARGET_FILE:refract-client> DESTINATION . COMPONENT archive)
install(DIRECTORY ../../docs DESTINATION . COMPONENT archive)
install(FILES ../../README.md ../../CHANGELOG.md DESTINATION . COMPONENT archive)
install(FILES ../../LICENSE DESTINATION licences RENAME refract-client COMPONENT archive)
foreach(package libabsl-dev libasio-dev libbrotli-dev libcli11-dev libfmt-dev libnghttp2-dev
        libsodium-dev libspdlog-dev libssl-dev nlohmann-json3-dev zlib1g-dev)
  string(REGEX REPLACE -dev$ "" name ${package})
  install(FILES /usr/share/doc/${package}/copyright DESTINATION licences RENAME ${name}
          COMPONENT archive)
endforeach()
install(DIRECTORY ${CMAKE_FIND_ROOT_PATH}/licences DESTINATION . COMPONENT archive)

if(WIN32)
  add_dependencies(archived refract-browser)
  install(PROGRAMS $<TARGET_FILE:refract-browser> DESTINATION . COMPONENT archive)
  set(CPACK_GENERATOR ZIP)
  set(CPACK_PACKAGE_FILE_NAME refract-client_${PROJECT_VERSION}_windows_x86-64)
else()
  install(PROGRAMS ../refract-browser ../refract-device DESTINATION . COMPONENT archive)
  install(FILES ../systemd/refract-device.service ../systemd/refract-device-block.service
                ../browser-settings.txt
          DESTINATION . COMPONENT archive)
  set(CPACK_GENERATOR TGZ)
  set(name_of_aarch64 arm64)
  set(name_of_x86_64 x86-64)
  set(CPACK_PACKAGE_FILE_NAME
      refract-client_${PROJECT_VERSION}_linux_${name_of_${CMAKE_SYSTEM_PROCESSOR}})
endif()
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} ${PROJECT_NAME} archive /)
include(CPack)
