if(REFRACT_STATION)
  refract_library(changes refract_config refract_cover nlohmann_json::nlohmann_json)
endif()
