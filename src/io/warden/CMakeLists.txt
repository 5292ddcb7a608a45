if(REFRACT_STATION)
  refract_library(io_warden refract_warden refract_io_station)
endif()
