add_library(lab_links STATIC config.cpp fabric.cpp link.cpp packet_socket.cpp programs.cpp)
target_include_directories(lab_links PUBLIC ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(lab_links PUBLIC refract_wire absl::flat_hash_map nlohmann_json::nlohmann_json)

add_executable(lab-linksim carrier.cpp main.cpp worker.cpp)
target_link_libraries(lab-linksim PRIVATE lab_links CLI11::CLI11 Threads::Threads mimalloc)
