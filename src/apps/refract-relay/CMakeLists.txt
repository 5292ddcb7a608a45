if(REFRACT_STATION)
  refract_program(refract-relay refract_io_relay)
  # A relay that was compiled by a profile, and is 1.12 times as fast on a tape. Unset, since it
  # comes from another build folder. packaging/build.sh sets it. See journal/decisions/guided-build.md.
  if(REFRACT_GUIDED_RELAY)
    install(PROGRAMS ${REFRACT_GUIDED_RELAY} TYPE BIN RENAME refract-relay COMPONENT station)
  else()
    install(TARGETS refract-relay COMPONENT station)
  endif()
endif()
