if(REFRACT_STATION)
  refract_program(refract-warden refract_io_warden)
  install(TARGETS refract-warden COMPONENT station)
endif()
