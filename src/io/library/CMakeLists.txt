string(TOLOWER ${CMAKE_SYSTEM_NAME} system)
refract_library(io_library refract_io_client FOLDERS ${system})
