refract_test(sweep refract_sim PARTS 32)
