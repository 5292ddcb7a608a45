if(REFRACT_STATION)
  refract_test(client refract_io_client refract_rehearsal PARTS 16)
endif()
