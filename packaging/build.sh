#!/bin/bash
# usage: packaging/build.sh [client|station]
# Builds the Debian packages into dist/, and lists them. The client and its library are built apart
# from the station, so that they link none of its libraries.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p dist build-{client,station}

# package PART COMPONENTS OPTION...: its folder is beside build/, so that ccache finds the same
# relative paths.
package() {
  local folder=build-$1
  cmake --preset release -B "$folder" -DREFRACT_TESTS=OFF -DCMAKE_INSTALL_PREFIX=/usr "${@:3}" >/dev/null
  cmake --build "$folder" >"$folder/build.log" || { cat "$folder/build.log" && false; }
  rm -f "$folder"/*.deb
  cpack --config "$folder/CPackConfig.cmake" -D CPACK_COMPONENTS_ALL="$2" >"$folder/cpack.log"
  for file in "$folder"/*.deb; do
    mv "$file" dist/
    echo "dist/${file##*/}"
  done
}

client() { package client 'client;library;development' -DREFRACT_STATION=OFF; }

station() {
  # The relay is trained on a tape, which takes the simulator and so the developers' build folder.
  [[ -f build/build.ninja ]] || cmake --preset release >/dev/null
  [[ -n ${REFRACT_NO_BUILD:-} && -x build/guided/refract-relay ]] ||
    flock build/lock ninja -C build guided >build/build.log || { cat build/build.log && false; }
  strip -o build-station/guided-relay build/guided/refract-relay
  package station station -DREFRACT_STATION=ON \
    -DREFRACT_GUIDED_RELAY:FILEPATH="$PWD/build-station/guided-relay"
}

for part in ${1:-client station}; do
  [[ $part =~ ^(client|station)$ ]] || { echo "there is no part named $part" >&2 && exit 2; }
  (flock 9 && "$part") 9>"build-$part/lock"
done
