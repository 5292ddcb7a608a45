refract_test(sim refract_sim PARTS 6)
