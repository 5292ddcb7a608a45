if(REFRACT_STATION)
  pkg_check_modules(crawling REQUIRED IMPORTED_TARGET GLOBAL libcurl libxml-2.0)
  refract_library(io_survey refract_cover_learn refract_io_system OpenSSL::SSL PkgConfig::crawling
                  PkgConfig::pcap)
endif()
