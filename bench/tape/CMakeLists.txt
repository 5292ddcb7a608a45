refract_program(bench-tape bench_users lab_links nlohmann_json::nlohmann_json Threads::Threads)
