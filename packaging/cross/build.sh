#!/bin/bash
# usage: packaging/cross/build.sh [TARGET]
# Builds the client for Windows, and static for arm64 and x86-64 Linux, and packs each with its
# documents into dist/.
set -euo pipefail
cd "$(dirname "$0")/../.."

if (($# == 0)); then
  packaging/cross/libraries.sh
  # Side by side, since much of each is a configure script on one core.
  exec xargs -n 1 -P 3 packaging/cross/build.sh <<<'x86_64-windows-gnu aarch64-linux-musl x86_64-linux-musl'
fi

packaging/cross/libraries.sh "$1"
folder=build/cross/$1/client
cmake -S . -B "$folder" -G Ninja --toolchain "$PWD/packaging/cross/$1.cmake" \
  -DREFRACT_STATION=OFF -DCMAKE_{C,CXX}_FLAGS_RELEASE=-O2 >/dev/null
ninja -C "$folder" -j"$(nproc)" archived >"$folder/build.log" ||
  { grep -v '^\[' "$folder/build.log" && false; }
cpack --config "$folder/CPackConfig.cmake" -B "$folder" >"$folder/cpack.log"
install -v -m 644 -D -t dist "$folder"/refract-client_*.*
