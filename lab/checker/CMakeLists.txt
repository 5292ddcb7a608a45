# The checker judges the product, so it links and includes none of it.
add_library(lab_checker STATIC answers.cpp flow.cpp headers.cpp packet.cpp trail.cpp watcher.cpp)
target_include_directories(lab_checker PUBLIC ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(lab_checker PUBLIC nlohmann_json::nlohmann_json)

add_executable(lab-checker main.cpp)
target_link_libraries(lab-checker PRIVATE lab_checker CLI11::CLI11 PkgConfig::pcap)
