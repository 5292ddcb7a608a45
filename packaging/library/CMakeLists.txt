# librefract as it is shipped: shared and static, with the files by which other builds find it.

# With the client's own AEAD, as in refract-client, and without the frame of our programs.
set(sources ${PROJECT_SOURCE_DIR}/src/crypto/portable/aead.cpp)
foreach(part io_library io_client io_system device client tunnel cover tls tcp bundle crypto wire)
  list(APPEND sources "$<FILTER:$<TARGET_OBJECTS:refract_${part}>,EXCLUDE,/(aead|program)\\.cpp>")
endforeach()
pkg_check_modules(refract_needs REQUIRED IMPORTED_TARGET absl_flat_hash_map absl_flat_hash_set
                  absl_strings fmt libbrotlidec libcrypto libnghttp2 libsodium zlib)
# By name, since Abseil's own files for pkg-config have a flag that Go refuses.
set(needs ${refract_needs_LIBRARIES} stdc++ m)
list(JOIN needs " -l" needs_as_flags)

add_library(refract_shared SHARED ${sources})
add_library(refract_static STATIC ${sources})
target_link_libraries(refract_shared PRIVATE PkgConfig::refract_needs)
# It stays loaded, since a thread that waits for the system's resolver may outlast its client.
target_link_options(refract_shared PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/symbols.map
                    LINKER:--as-needed,--gc-sections,--no-undefined,-z,nodelete)
set_target_properties(refract_shared refract_static PROPERTIES OUTPUT_NAME refract
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                      ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set_target_properties(refract_shared PROPERTIES SOVERSION 0 VERSION ${PROJECT_VERSION}
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/symbols.map)

add_custom_command(TARGET refract_static POST_BUILD
                   COMMAND ${CMAKE_STRIP} --strip-debug $<TARGET_FILE:refract_static>)

# These files find the rest from where they lie, so an installation can be moved.
file(RELATIVE_PATH headers ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
foreach(file refract.pc refract-static.pc RefractConfig.cmake)
  configure_file(${file}.in ${file} @ONLY)
endforeach()
include(CMakePackageConfigHelpers)
write_basic_package_version_file(RefractConfigVersion.cmake COMPATIBILITY AnyNewerVersion)

install(TARGETS refract_shared refract_static
        LIBRARY COMPONENT library NAMELINK_COMPONENT development ARCHIVE COMPONENT development)
install(FILES ${PROJECT_SOURCE_DIR}/src/io/library/refract.h TYPE INCLUDE COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/refract.pc ${CMAKE_CURRENT_BINARY_DIR}/refract-static.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT development)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/RefractConfig.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/RefractConfigVersion.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/Refract COMPONENT development)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/go ${PROJECT_SOURCE_DIR}/example
        DESTINATION ${CMAKE_INSTALL_DATADIR}/refract COMPONENT development)
