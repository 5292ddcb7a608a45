refract_program(bench-design-load bench_tape_parts nlohmann_json::nlohmann_json)
