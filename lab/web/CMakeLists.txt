refract_program(lab-web refract_wire PkgConfig::curl CLI11::CLI11
                nlohmann_json::nlohmann_json Threads::Threads)
