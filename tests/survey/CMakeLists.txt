if(REFRACT_STATION)
  refract_test(survey refract_io_survey)
endif()
