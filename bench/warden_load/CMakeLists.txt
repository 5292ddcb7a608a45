refract_program(bench-warden-load refract_io_station)
