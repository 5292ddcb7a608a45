pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp)
refract_program(tap-replay refract_io_tap refract_io_capture refract_relay PkgConfig::xdp
                nlohmann_json::nlohmann_json)
target_include_directories(tap-replay PRIVATE ${PROJECT_SOURCE_DIR}/bench)
