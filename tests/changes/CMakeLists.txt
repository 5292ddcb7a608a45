if(REFRACT_STATION)
  refract_test(changes refract_changes)
endif()
