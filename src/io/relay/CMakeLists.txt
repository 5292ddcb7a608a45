if(REFRACT_STATION)
  refract_library(io_relay refract_relay refract_io_station PkgConfig::cares resolv mimalloc)
endif()
