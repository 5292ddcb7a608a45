refract_program(lab-stall lab_links refract_io_system)
