add_library(bench_users STATIC browser.cpp proxy.cpp talk.cpp
                               ${PROJECT_SOURCE_DIR}/lab/web/content.cpp
                               ${PROJECT_SOURCE_DIR}/lab/web/pages.cpp)
target_include_directories(bench_users PUBLIC ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(bench_users PUBLIC refract_sim refract_io_system)

add_executable(bench-crowd kernel.cpp main.cpp user.cpp)
target_link_libraries(bench-crowd PRIVATE bench_users nlohmann_json::nlohmann_json)
