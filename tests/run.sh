#!/bin/bash
# The stages of `./run test`, all by default: ./run test [style] [tidy] [model] [kernels] [units]
# [cross] [programs] [devices]
set -euo pipefail
cd "$(dirname "$0")/.."
python=/usr/bin/python3
cores=$(nproc)

sources() { find src tests lab bench sim fuzz "$@" -type f | sort; }

style() {
  sources -name '*.[ch]pp' | xargs clang-format-19 --dry-run --Werror
  $python -m flake8
  $python -m mypy
}

# With the sanitizer build's commands, since that one has the fuzz targets too.
tidy() {
  run-clang-tidy-19 -p build/sanitize -j "$cores" -quiet >build/tidy.log 2>&1 ||
    { grep -A 3 -E '(error|warning):' build/tidy.log && false; }
}

# The C++ tests and a short run of each fuzzer, under ASan and UBSan.
units() {
  ctest --test-dir build/sanitize -j "$cores" --output-on-failure --no-tests=error
  awk '/^\[  PASSED  \]/ { count += $4 } END { print count " GoogleTest cases passed" }' \
    build/sanitize/Testing/Temporary/LastTest.log
  echo "$(grep -c '^expected failure' build/sanitize/Testing/Temporary/LastTest.log) failed as expected"
  # The sanitizer keeps what is freed, so the heap's test needs the release build.
  build/bin/io_relay_test --gtest_filter='Heap.*' --gtest_brief=1
}

# Each search wants a core, and a few gigabytes.
model() { $python -m pytest -q -n $(((cores + 2) / 3)) tests/model; }

# Debian 12's two, and the one whose verifier has counted most.
kernels() { xargs -n 1 -P "$cores" tests/tap/on_kernel.sh <<<'6.1 6.12 6.18'; }

# The real programs, most of them in labs. tests/conftest.py gives each worker four cores of its own.
programs() {
  finish_background
  local pytest=($python -m pytest -q --durations 5 --ignore tests/model)
  # On all cores, since a busy machine puts its own delays into the recorded visits.
  $python -c 'from lab import plan, profiles, runtime
profiles.learned(runtime.lab_name(), plan.Options())'
  "${pytest[@]}" -m alone
  "${pytest[@]}" -m 'not alone' -n $((cores < 8 ? 1 : cores / 4)) --dist loadfile
}

cross() { packaging/cross/build.sh; }

# What `cross` has built. Each system gets half of the cores.
devices() {
  finish_background
  local half=0 system
  for system in windows arm64; do
    $python -c "import os
print(*sorted(os.sched_getaffinity(0))[$((half++))::2], sep=',', end=' ')"
    echo env "LAB=${LAB:-lab}$half" tests/devices/run.sh $system -n $(((cores + 7) / 8)) --dist loadfile
  done | xargs -L 1 -P 2 taskset -c
}

# These wait for no clock, so they take the cores that the unit tests leave idle.
declare -A background
start_background() {
  (renice -n 19 $BASHPID >/dev/null; "$1") >"build/$1.out" 2>&1 &
  background[$1]=$!
}

finish_background() {
  local name failed=0
  for name in "${!background[@]}"; do
    wait "${background[$name]}" || failed=1
    echo "== $name (ended by $SECONDS s)"
    cat "build/$name.out"
  done
  background=()
  return $failed
}
trap 'finish_background' EXIT

(($#)) || set -- cross style tidy model kernels units programs devices
for stage; do
  case $stage in
    cross | tidy | model | kernels) start_background "$stage" ;;
    style | units | programs | devices)
      echo "== $stage (at $SECONDS s)"
      "$stage"
      ;;
    *) echo "no stage named $stage" >&2 && exit 2 ;;
  esac
done
finish_background
echo "== passed in $SECONDS s"
