if(REFRACT_STATION)
  refract_library(census refract_wire absl::flat_hash_map nlohmann_json::nlohmann_json)
endif()
