if(REFRACT_STATION)
  refract_library(io_station refract_io_system refract_config PkgConfig::prometheus
                  PkgConfig::httplib PkgConfig::cap nlohmann_json::nlohmann_json Threads::Threads)
  target_compile_definitions(refract_io_station PRIVATE ASIO_NO_DEPRECATED)
endif()
