# musl, since static glibc loads the system's own modules to look names up.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR x86_64)
set(target x86_64-linux-musl)
include(${CMAKE_CURRENT_LIST_DIR}/root.cmake)
