add_library(refract_bundle STATIC bundle.cpp bundle_text.cpp catalogue.cpp)
target_link_libraries(refract_bundle PUBLIC refract_crypto ZLIB::ZLIB)

if(REFRACT_STATION)
  add_library(refract_config STATIC fleet.cpp fleet_text.cpp keys.cpp route_groups.cpp section.cpp)
  target_link_libraries(refract_config PUBLIC refract_bundle PkgConfig::toml)
  set_property(GLOBAL APPEND PROPERTY REFRACT_LIBRARIES refract_config)
endif()
