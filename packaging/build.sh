#!/bin/bash
# Builds the client and the station apart, so that the client links none of the station's libraries.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p dist build-station

# The relay is trained on a tape, which takes the simulator and so the developers' build folder.
[[ -f build/build.ninja ]] || cmake --preset release >/dev/null
[[ -n ${REFRACT_NO_BUILD:-} && -x build/guided/refract-relay ]] ||
  flock build/lock ninja -C build guided >build/build.log || { cat build/build.log && false; }
strip -o build-station/guided-relay build/guided/refract-relay

for part in client station; do
  # Beside build/, so that ccache finds the same relative paths.
  folder=build-$part
  station=$([[ $part == station ]] && echo ON || echo OFF)
  cmake --preset release -B "$folder" -DREFRACT_TESTS=OFF -DREFRACT_STATION="$station" \
    -DREFRACT_GUIDED_RELAY:FILEPATH="$PWD/build-station/guided-relay" --no-warn-unused-cli \
    -DCMAKE_INSTALL_PREFIX=/usr >/dev/null
  cmake --build "$folder" >"$folder/build.log" || { cat "$folder/build.log" && false; }
  cpack --config "$folder/CPackConfig.cmake" -D CPACK_COMPONENTS_ALL="$part" >"$folder/cpack.log"
  cp "$folder/refract-${part}_"*.deb dist/
done
ls dist/*.deb
