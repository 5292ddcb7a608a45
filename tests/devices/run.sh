#!/bin/bash
# usage: tests/devices/run.sh windows|arm64|x86-64 [PYTEST_ARGUMENT...]
# Unpacks that system's package from dist/, and runs the client's tests on it, under Wine or QEMU
# if need be.
set -euo pipefail
cd "$(dirname "$0")/../.."
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
version=$(build/bin/refract-client --version | cut -d ' ' -f 2)
# The browsers' leaks do not depend on the client.
chosen="not documented"

case $1 in
  windows)
    unzip -q "dist/refract-client_${version}_windows_x86-64.zip" -d "$folder"
    export REFRACT_CLIENT=$PWD/tests/devices/under-wine WINE_TEMPLATE=$folder/wine
    WINEPREFIX=$WINE_TEMPLATE WINEDEBUG=-all setarch -R unshare --net sh -c \
      'ip link set lo up && /usr/lib/wine/wine64 wineboot --init && wineserver --wait' &>/dev/null
    # A bundle is longer than a command line can be. check_windows.py has the publisher's question.
    chosen+=" and not pasted and not terminal_is_asked"
    own=(tests/devices/check_windows{,_browser}.py)
    ;;
  arm64)
    tar -xf "dist/refract-client_${version}_linux_arm64.tar.gz" -C "$folder"
    export REFRACT_CLIENT=$PWD/tests/devices/under-qemu
    own=()
    ;;
  x86-64)
    tar -xf "dist/refract-client_${version}_linux_x86-64.tar.gz" -C "$folder"
    REFRACT_CLIENT=$(echo "$folder"/refract-client_*/refract-client)
    export REFRACT_CLIENT
    own=()
    ;;
  *) echo "there is no package for $1" >&2 && exit 2 ;;
esac
DEVICE_PROGRAM=$(echo "$folder"/refract-client_*/refract-client*) \
  /usr/bin/python3 -m pytest -q -k "$chosen" "${own[@]}" tests/devices/check_package.py \
  tests/lab/test_{proxy,spending,stream_ends}.py "${@:2}"
