refract_program(lab-scripts refract_cover_learn refract_io_capture
                refract_io_system nlohmann_json::nlohmann_json)
