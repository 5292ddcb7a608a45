# The client's libraries for another system, under the names that they have on this one.
# packaging/cross/libraries.sh has fetched their sources, and built those that need their own tools.

enable_language(C)
set(root ${CMAKE_FIND_ROOT_PATH})
include_directories(SYSTEM ${root}/include)
add_compile_options(-ffunction-sections -fdata-sections)
add_link_options(-s LINKER:--gc-sections)
add_compile_definitions(FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL SODIUM_STATIC NGHTTP2_STATICLIB
                        ASIO_HAS_STD_INVOKE_RESULT BOOST_ASIO_HAS_STD_INVOKE_RESULT)
# As _GLIBCXX_ASSERTIONS, for this C++ library.
add_compile_definitions(_LIBCPP_HARDENING_MODE=_LIBCPP_HARDENING_MODE_FAST)
if(WIN32)
  add_compile_definitions(WIN32_LEAN_AND_MEAN NOMINMAX NOGDI ASIO_SEPARATE_COMPILATION)
  include_directories(SYSTEM ${PROJECT_SOURCE_DIR}/src/wire/windows)
  set(CMAKE_CXX_STANDARD_LIBRARIES "-lws2_32 -lmswsock -lcrypt32 -lbcrypt -lntdll")
  add_link_options(LINKER:--stack,16777216)
else()
  # Asio looks for timerfd only in glibc. Without it, every timer is rounded to a millisecond.
  add_compile_definitions(ASIO_HAS_TIMERFD _LARGEFILE64_SOURCE)
  # musl gives a thread 128 KB otherwise.
  add_link_options(LINKER:-z,stack-size=16777216)
endif()

foreach(headers_only fmt::fmt spdlog::spdlog CLI11::CLI11 nlohmann_json::nlohmann_json)
  add_library(${headers_only} INTERFACE IMPORTED)
endforeach()
add_library(OpenSSL::Crypto STATIC IMPORTED)
set_target_properties(OpenSSL::Crypto PROPERTIES IMPORTED_LOCATION ${root}/lib/libcrypto.a)

foreach(package abseil brotli nghttp2 zlib)
  file(GLOB ${package} ${REFRACT_CROSS}/sources/${package}-*/CMakeLists.txt)
  cmake_path(GET ${package} PARENT_PATH ${package})
endforeach()

# c_library(zlib ZLIB::ZLIB HEADERS_FOLDER SOURCE_PATTERN...)
function(c_library name alias headers)
  file(GLOB sources ${ARGN})
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} SYSTEM PUBLIC ${headers})
  target_compile_options(${name} PRIVATE -w)
  add_library(${alias} ALIAS ${name})
endfunction()

c_library(zlib ZLIB::ZLIB ${zlib} ${zlib}/[acditz]*.c ${zlib}/uncompr.c)
c_library(brotli PkgConfig::brotli ${brotli}/c/include ${brotli}/c/common/*.c ${brotli}/c/dec/*.c)
c_library(nghttp2 PkgConfig::nghttp2 ${nghttp2}/lib/includes ${nghttp2}/lib/*.c)
target_compile_definitions(nghttp2 PRIVATE HAVE_TIME_H $<IF:$<PLATFORM_ID:Windows>,WIN32,HAVE_ARPA_INET_H>)

set(ABSL_PROPAGATE_CXX_STD ON)
set(BUILD_TESTING OFF)
add_subdirectory(${abseil} abseil EXCLUDE_FROM_ALL SYSTEM)
