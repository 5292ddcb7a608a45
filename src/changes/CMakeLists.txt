if(REFRACT_STATION)
  refract_library(changes refract_config nlohmann_json::nlohmann_json)
endif()
