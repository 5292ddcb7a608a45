refract_program(bench-design-load bench_tape_parts nlohmann_json::nlohmann_json)
set_source_files_properties(waits.cpp PROPERTIES COMPILE_OPTIONS -fno-access-control)
