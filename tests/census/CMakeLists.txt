refract_test(census refract_census refract_tap)
