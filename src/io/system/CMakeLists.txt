refract_library(io_system refract_crypto CLI11::CLI11 spdlog::spdlog)

string(TOLOWER ${CMAKE_SYSTEM_NAME} system)
file(GLOB sources CONFIGURE_DEPENDS ${system}/*.cpp)
target_sources(refract_io_system PRIVATE ${sources})
# So that librefract.so leaves out what changes the process, which only our own programs call.
set_source_files_properties(${system}/process.cpp PROPERTIES COMPILE_OPTIONS -ffunction-sections)
if(WIN32)
  # Asio is compiled apart there, so every file must agree on these. Its own guess about threads
  # depends on the order of includes, and changes the size of its classes.
  target_compile_definitions(refract_io_system PUBLIC ASIO_HAS_THREADS ASIO_NO_DEPRECATED)
endif()
