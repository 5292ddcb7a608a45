add_library(bench_tape_parts STATIC driver.cpp record.cpp servers.cpp user.cpp users.cpp)
target_link_libraries(bench_tape_parts PUBLIC bench_users refract_io_relay lab_links Threads::Threads)

add_executable(bench-tape main.cpp)
target_link_libraries(bench-tape PRIVATE bench_tape_parts nlohmann_json::nlohmann_json)
