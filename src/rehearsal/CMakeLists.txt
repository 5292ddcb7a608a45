if(REFRACT_STATION)
  add_subdirectory(tls_server)
  refract_library(rehearsal refract_client refract_sim_tls_server)
endif()
