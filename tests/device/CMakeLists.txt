refract_test(device refract_device)
