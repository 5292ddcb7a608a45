if(REFRACT_STATION)
  refract_library(census refract_tcp absl::flat_hash_map absl::strings nlohmann_json::nlohmann_json)
endif()
