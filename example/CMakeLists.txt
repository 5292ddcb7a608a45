cmake_minimum_required(VERSION 3.16)
project(fetch LANGUAGES C)

find_package(Refract REQUIRED)
add_executable(fetch fetch.c)
target_link_libraries(fetch PRIVATE Refract::refract)
