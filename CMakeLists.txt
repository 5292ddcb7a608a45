cmake_minimum_required(VERSION 3.25)
project(refraction_relay VERSION 0.6.1 LANGUAGES CXX)

option(REFRACT_STATION "Build the tap, the relay and refractctl as well as the client" ON)
# Adds all that checks the product. Off, so that a client builds without their libraries; the time
# saved is not measured. Both presets turn it on. It has no journal entry.
option(REFRACT_TESTS "Build the tests, the lab, the simulator and the benchmarks" OFF)
# Finds memory errors; how many is not counted. Off, since such a relay carries under a third as
# much. `./run test` turns it on. See journal/decisions/load-rig.md.
option(REFRACT_SANITIZE "Build with ASan and UBSan, and build the fuzz targets" OFF)

include(GNUInstallDirs)
include(cmake/Refract.cmake)

refract_subdirectories(src/*)
if(REFRACT_TESTS)
  enable_testing()
  refract_subdirectories(tests/* lab/* sim bench/*)
  if(REFRACT_SANITIZE)
    refract_subdirectories(fuzz)
  elseif(REFRACT_STATION)
    include(cmake/Guided.cmake)
  endif()
endif()
if(CMAKE_CROSSCOMPILING)
  add_subdirectory(packaging/cross)
else()
  add_subdirectory(packaging)
endif()
