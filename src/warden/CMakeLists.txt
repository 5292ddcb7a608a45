if(REFRACT_STATION)
  refract_library(warden refract_config)
endif()
