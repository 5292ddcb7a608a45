refract_program(lab-pulse refract_io_system)
