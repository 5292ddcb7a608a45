if(REFRACT_STATION)
  refract_program(refract-relay refract_io_relay)
  if(REFRACT_GUIDED_RELAY)
    # From another build folder: see packaging/build.sh.
    install(PROGRAMS ${REFRACT_GUIDED_RELAY} TYPE BIN RENAME refract-relay COMPONENT station)
  else()
    install(TARGETS refract-relay COMPONENT station)
  endif()
endif()
