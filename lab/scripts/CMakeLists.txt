refract_program(lab-scripts refract_cover_learn refract_cover_model refract_io_capture
                refract_io_system PkgConfig::curl nlohmann_json::nlohmann_json)
target_sources(lab-scripts PRIVATE ${PROJECT_SOURCE_DIR}/lab/web/browser.cpp
                                   ${PROJECT_SOURCE_DIR}/lab/web/content.cpp)
target_include_directories(lab-scripts PRIVATE ${PROJECT_SOURCE_DIR}/lab)
