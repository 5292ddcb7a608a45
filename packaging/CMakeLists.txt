# What is installed besides the programs, and the Debian packages.

function(install_documents part)
  set(folder ${CMAKE_INSTALL_DATADIR}/doc/refract-${part})
  install(FILES ../LICENSE RENAME copyright DESTINATION ${folder} COMPONENT ${part})
  install(FILES ../README.md ../CHANGELOG.md DESTINATION ${folder} COMPONENT ${part})
  install(DIRECTORY ../docs DESTINATION ${folder} COMPONENT ${part})
endfunction()

install_documents(client)
install(FILES ../LICENSE RENAME copyright DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/librefract0
        COMPONENT library)
install(DIRECTORY ../docs DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/librefract-dev
        COMPONENT development)
install(FILES ../LICENSE RENAME copyright DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/librefract-dev
        COMPONENT development)
install(PROGRAMS refract-device TYPE BIN COMPONENT client)
# The launcher reads its settings from its own folder.
install(PROGRAMS refract-browser DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT client)
install(FILES browser-settings.txt DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT client)
file(CREATE_LINK ../${CMAKE_INSTALL_DATADIR}/refract/refract-browser
     ${CMAKE_CURRENT_BINARY_DIR}/refract-browser SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/refract-browser TYPE BIN COMPONENT client)
install(FILES systemd/refract-device.service systemd/refract-device-block.service
        DESTINATION lib/systemd/system COMPONENT client)
install(FILES systemd/refract-client.service DESTINATION lib/systemd/user COMPONENT client)
install(FILES apparmor/refract-client DESTINATION /etc/apparmor.d/abstractions COMPONENT client)

if(REFRACT_STATION)
  install_documents(station)
  # Python finds the hook's parts in the folder that the link leads to.
  install(PROGRAMS refract-bird-hook DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT station)
  install(DIRECTORY bird_hook DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT station
          PATTERN __pycache__ EXCLUDE)
  file(CREATE_LINK ../${CMAKE_INSTALL_DATADIR}/refract/refract-bird-hook
       ${CMAKE_CURRENT_BINARY_DIR}/refract-bird-hook SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/refract-bird-hook TYPE BIN COMPONENT station)
  install(FILES systemd/refract-tap@.service systemd/refract-relay@.service
                systemd/refract-warden@.service systemd/refract-bird-hook@.service
                systemd/refract-survey.service systemd/refract-survey.timer
          DESTINATION lib/systemd/system COMPONENT station)
  install(FILES alerts.yml dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT station)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "The Refraction Relay authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Refraction networking")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS ca-certificates)
set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME refract-client)
set(CPACK_DEBIAN_CLIENT_PACKAGE_RECOMMENDS "iproute2, nftables, xdg-utils")
set(CPACK_DEBIAN_CLIENT_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_CLIENT_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "A local proxy that reaches blocked sites through connections to allowed ones.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME librefract0)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The client as a shared library.")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME librefract-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "librefract0 (= ${PROJECT_VERSION})")
# What the static library needs.
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_RECOMMENDS "g++, libabsl-dev, libbrotli-dev, libfmt-dev, \
libnghttp2-dev, libsodium-dev, libssl-dev, zlib1g-dev")
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The client's header, static library, Go package and example.")
set(CPACK_DEBIAN_STATION_PACKAGE_NAME refract-station)
set(CPACK_DEBIAN_STATION_PACKAGE_SUGGESTS "bird2, chromium, curl, iproute2, python3 (>= 3.11)")
set(CPACK_DEBIAN_STATION_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst)
set(CPACK_DEBIAN_STATION_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_STATION_DESCRIPTION "The tap, the relay, the warden and refractctl, for a carrier.")
include(CPack)
