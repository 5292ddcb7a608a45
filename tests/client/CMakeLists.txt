if(REFRACT_STATION)
  refract_test(client refract_io_client refract_sim_tls_server PARTS 6)
endif()
