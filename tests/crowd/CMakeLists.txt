refract_test(crowd bench_users)
