if(REFRACT_STATION)
  refract_library(relay refract_config refract_bundle refract_cover refract_tunnel refract_tcp
                  absl::flat_hash_map absl::btree
                  FOLDERS egress handoff speaking taps timing tunnels)
endif()
