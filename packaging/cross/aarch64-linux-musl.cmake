# musl, since static glibc makes system calls that Android forbids.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR aarch64)
set(target aarch64-linux-musl)
include(${CMAKE_CURRENT_LIST_DIR}/root.cmake)
