if(REFRACT_STATION)
  refract_library(io_capture refract_wire ZLIB::ZLIB)
endif()
