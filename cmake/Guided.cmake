# The target `guided` builds guided/refract-relay: the relay, with its cores compiled as one program
# by the branch counts of a tape. Packages, benchmarks and `./run test` use it. It is not part of
# `all`, since any change to a core redoes most of it. journal/decisions/guided-build.md has its gain.
#
#   sources -> bitcode -> counting objects -> replay of a tape -> counts
#                 `------------------------------------------------+-> guided objects
#
# Both rounds start from bitcode, because parsing is most of a compilation.

set(folder ${PROJECT_BINARY_DIR}/guided)
set(counts ${folder}/relay.profdata)
set(compile ${CMAKE_CXX_COMPILER} -O2 -fPIE -ffunction-sections -c -x ir)
# Code that the tape never runs, such as an upload's, must not be made small at the cost of speed.
set(no_shrinking -pgso=false)

foreach(core wire crypto tls tcp tunnel cover relay)
  get_target_property(home refract_${core} SOURCE_DIR)
  get_target_property(sources refract_${core} SOURCES)
  # These have flags of their own, and come from the plain library.
  list(FILTER sources EXCLUDE REGEX "(^|/)x86/[^/]*$")
  list(TRANSFORM sources PREPEND ${home}/ REGEX "^[^/]")
  add_library(${core}_bitcode OBJECT EXCLUDE_FROM_ALL ${sources})
  foreach(property INCLUDE_DIRECTORIES COMPILE_DEFINITIONS COMPILE_OPTIONS)
    set_property(TARGET ${core}_bitcode PROPERTY ${property}
                 $<TARGET_PROPERTY:refract_${core},${property}>)
  endforeach()
  target_compile_options(${core}_bitcode PRIVATE -fno-plt -emit-llvm -Xclang -disable-llvm-passes)

  foreach(source IN LISTS sources)
    file(RELATIVE_PATH name ${PROJECT_SOURCE_DIR} ${source})
    set(bitcode "$<FILTER:$<TARGET_OBJECTS:${core}_bitcode>,INCLUDE,/${name}>")
    add_custom_command(
      OUTPUT ${folder}/${name}.counting.o
      COMMAND ${compile} ${bitcode} -fprofile-generate -o ${folder}/${name}.counting.o
      DEPENDS ${bitcode} VERBATIM)
    add_custom_command(
      OUTPUT ${folder}/${name}.o
      COMMAND ${compile} ${bitcode} -fprofile-use=${counts} -flto=thin -mllvm ${no_shrinking}
              -o ${folder}/${name}.o
      DEPENDS ${bitcode} ${counts} VERBATIM)
    list(APPEND counting_objects ${folder}/${name}.counting.o)
    list(APPEND guided_objects ${folder}/${name}.o)
  endforeach()
endforeach()

# refract_variant(guided-relay refract-relay OBJECTS...): that program again, in guided/, with these
# objects ahead of its libraries.
function(refract_variant name program)
  add_executable(${name} EXCLUDE_FROM_ALL ${ARGN} $<TARGET_OBJECTS:${program}>)
  get_target_property(libraries ${program} LINK_LIBRARIES)
  target_link_libraries(${name} PRIVATE ${libraries})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder} LINKER_LANGUAGE CXX)
endfunction()

refract_variant(counting-tape bench-tape ${counting_objects})
target_link_options(counting-tape PRIVATE -fprofile-generate)

# These visits were learned from real servers, and need no lab.
file(GLOB decoys ${PROJECT_SOURCE_DIR}/tests/operator/released/0.3.0/station/profiles/*.profile)
set(recipe ${folder}/training.tape ${decoys} --seed 1000 --rate 20 --filling 1 --timed 4)
add_custom_command(
  OUTPUT ${folder}/training.tape
  COMMAND rm -f ${folder}/training.tape
  COMMAND bench-tape ${recipe}
  DEPENDS bench-tape VERBATIM)
add_custom_command(
  OUTPUT ${counts}
  COMMAND env LLVM_PROFILE_FILE=${folder}/relay.profraw $<TARGET_FILE:counting-tape> ${recipe}
  COMMAND llvm-profdata-19 merge ${folder}/relay.profraw -o ${counts}
  DEPENDS counting-tape ${folder}/training.tape VERBATIM)

add_custom_target(guided)
foreach(program refract-relay bench-tape)
  refract_variant(guided-${program} ${program} ${guided_objects})
  add_dependencies(guided guided-${program})
  # Not OUTPUT_NAME, with which `ninja refract-relay` would build this one too.
  add_custom_command(TARGET guided-${program} POST_BUILD
                     COMMAND ln -sf guided-${program} ${folder}/${program})
  target_link_options(guided-${program} PRIVATE -flto=thin LINKER:-mllvm,${no_shrinking})
endforeach()
