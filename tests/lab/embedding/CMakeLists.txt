cmake_minimum_required(VERSION 3.16)
project(steered LANGUAGES C)

find_package(Refract 0.5 REQUIRED)
add_executable(steered steered.c)
target_compile_options(steered PRIVATE -std=c99 -Wall -Wextra -Wpedantic -Werror)
target_link_libraries(steered PRIVATE Refract::static)
