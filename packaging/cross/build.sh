#!/bin/bash
# Builds the client for Windows and for arm64 Linux, and packs each with its documents into dist/.
set -euo pipefail
cd "$(dirname "$0")/../.."
if ! command -v micromamba >/dev/null; then
  echo "micromamba is needed, to get the compiler zig from conda-forge" >&2 && exit 1
fi
mkdir -p dist

for target in x86_64-windows-gnu aarch64-linux-musl; do
  packaging/cross/libraries.sh $target
  folder=build/cross/$target/client
  cmake -S . -B $folder -G Ninja --toolchain "$PWD/packaging/cross/$target.cmake" \
    -DREFRACT_STATION=OFF -DCMAKE_{C,CXX}_FLAGS_RELEASE=-O2 >/dev/null
  ninja -C $folder -j"$(nproc)" refract-client >$folder/build.log ||
    { cat $folder/build.log && false; }
  cpack --config $folder/CPackConfig.cmake -B $folder >$folder/cpack.log
done
cp build/cross/*/client/refract-client_*.{zip,tar.gz} dist/
ls dist/*.{zip,tar.gz}
