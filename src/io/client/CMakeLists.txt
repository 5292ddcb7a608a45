string(TOLOWER ${CMAKE_SYSTEM_NAME} system)
refract_library(io_client refract_device refract_io_system nlohmann_json::nlohmann_json Threads::Threads
  FOLDERS ${system})
target_compile_definitions(refract_io_client PRIVATE ASIO_NO_DEPRECATED)
