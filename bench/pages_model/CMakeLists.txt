refract_program(pages-model refract_io_system refract_rehearsal CLI11::CLI11
                nlohmann_json::nlohmann_json)
target_sources(pages-model PRIVATE ${PROJECT_SOURCE_DIR}/lab/web/pages.cpp)
target_include_directories(pages-model PRIVATE ${PROJECT_SOURCE_DIR}/lab)
