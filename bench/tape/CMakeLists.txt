refract_program(bench-tape bench_users refract_io_relay lab_links nlohmann_json::nlohmann_json Threads::Threads)
