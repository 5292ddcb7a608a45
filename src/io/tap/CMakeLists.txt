if(REFRACT_STATION)
  # The data path includes the same headers as everything else, so it is compiled against the
  # host's. XDP gets one flat function for each entry point: its calls take only five arguments.
  find_program(BPF_COMPILER NAMES clang++-19 clang++ REQUIRED)
  list(TRANSFORM CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES PREPEND -isystem OUTPUT_VARIABLE headers)
  refract_library(io_tap refract_tap refract_census refract_io_station PkgConfig::bpf)

  # `loader` includes the compiled xdp/NAME.bpf.cpp, whose path it has in `macro`.
  function(embed_bpf name loader macro)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
    add_custom_command(
      OUTPUT ${object}
      COMMAND ${BPF_COMPILER} -std=c++20 -target bpf -mcpu=v3 -O2 -g -Wall -Wextra
              -Wno-missing-field-initializers -fno-exceptions -fno-strict-aliasing -fno-jump-tables
              -fno-builtin -mllvm -inline-threshold=1000000
              -mllvm -inline-cold-callsite-threshold=1000000 -D__${CMAKE_SYSTEM_PROCESSOR}__
              -D_GNU_SOURCE -nostdinc++ ${headers} -I${PROJECT_SOURCE_DIR}/src -MD -MF ${object}.d
              -c ${CMAKE_CURRENT_SOURCE_DIR}/xdp/${name}.bpf.cpp -o ${object}
      DEPENDS xdp/${name}.bpf.cpp
      DEPFILE ${object}.d)
    target_sources(refract_io_tap PRIVATE ${object})
    set_source_files_properties(${object} PROPERTIES HEADER_FILE_ONLY ON)
    set_source_files_properties(${loader} PROPERTIES OBJECT_DEPENDS ${object}
                                COMPILE_DEFINITIONS ${macro}="${object}")
  endfunction()
  embed_bpf(tap programs.cpp TAP_OBJECT)
  embed_bpf(census census_feed.cpp CENSUS_OBJECT)
endif()
