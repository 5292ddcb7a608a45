if(REFRACT_STATION)
  refract_library(io_survey refract_cover refract_io_system OpenSSL::SSL)
endif()
