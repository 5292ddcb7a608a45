add_library(bench_users STATIC browser.cpp packet_user.cpp proxy.cpp talk.cpp waits.cpp
                               ${PROJECT_SOURCE_DIR}/lab/web/content.cpp
                               ${PROJECT_SOURCE_DIR}/lab/web/pages.cpp)
target_include_directories(bench_users PUBLIC ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(bench_users PUBLIC refract_sim refract_io_system nlohmann_json::nlohmann_json)
set_source_files_properties(waits.cpp PROPERTIES COMPILE_OPTIONS -fno-access-control)

add_executable(bench-crowd kernel.cpp main.cpp user.cpp wire.cpp)
target_link_libraries(bench-crowd PRIVATE bench_users lab_links mimalloc)
