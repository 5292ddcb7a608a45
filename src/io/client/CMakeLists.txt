string(TOLOWER ${CMAKE_SYSTEM_NAME} system)
refract_library(io_client refract_device refract_io_system nlohmann_json::nlohmann_json Threads::Threads
  FOLDERS ${system})
target_compile_definitions(refract_io_client PRIVATE ASIO_NO_DEPRECATED)
# Asio's own guesses depend on the order of includes. One file would free what another allocated
# in another way.
target_compile_definitions(refract_io_client PUBLIC ASIO_HAS_THREADS ASIO_DISABLE_STD_ALIGNED_ALLOC)
