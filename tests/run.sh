#!/bin/bash
# usage: ./run test [STAGE...]        all stages by default
#        ./run test quick [COMMIT]    lints what differs from COMMIT, by default main
#        ./run test lab [SUBJECT...]
# Each stage builds what it needs.
set -euo pipefail
cd "$(dirname "$0")/.."
source packaging/building.sh
python=/usr/bin/python3
cores=$(nproc)
# Each stage leaves its tests' reports in a folder of its own there.
results=$(mktemp -d)
trap 'rm -rf "$results"' EXIT

# These want every core and wait for no clock. They run side by side, before the labs.
computing=(style judges units release campaigns tidy cross model kernels)
# These mostly wait, and a busy machine would disturb them. Each gets cores of its own.
waiting=(programs windows arm64)

style() {
  find src tests lab bench sim fuzz example -name '*.[ch]pp' -o -name '*.[ch]' |
    xargs clang-format-19 --dry-run --Werror
  diff <(gofmt -l go tests) /dev/null
  # With the header alone, so that nothing has to be built.
  PKG_CONFIG=true CGO_CFLAGS=-I$PWD/src/io/library CGO_LDFLAGS=-Wl,--unresolved-symbols=ignore-all \
    GOCACHE=$PWD/build/go env -C go go vet ./...
  $python -m flake8
  $python -m mypy
  $python journal/index.py --check
  $python tests/links.py
}

# tidy [SOURCE...]: with the sanitizer build's commands, since that one has every file.
tidy() {
  mkdir -p build/tidy
  cmake --preset sanitize -B build/tidy >/dev/null
  run-clang-tidy-19 -p build/tidy -j "$cores" -quiet "$@" >build/tidy.log 2>&1 ||
    { grep -A 3 -E '(error|warning):' build/tidy.log && false; }
}

# A changed header is checked through the source of the same name.
tidy_changed() {
  local changed
  changed=$({ git diff --name-only "$since" && git ls-files --others --exclude-standard; } |
    sed -n 's/\.[ch]pp$/.cpp/p' | sort -u)
  [[ -z $changed ]] || tidy $changed
}

# run_units BUILD_FOLDER
run_units() {
  local status=0
  rm -rf "$1/Testing/reports"
  ctest --test-dir "$1" -j "$cores" --output-on-failure --no-tests=error || status=$?
  cp "$1"/Testing/reports/*.xml "$reports"
  return $status
}

# The C++ tests and a short run of each fuzzer, under ASan and UBSan.
units() {
  build sanitize $(parts src tests fuzz)
  run_units build/sanitize
}

plain_units() {
  build release $(parts tests)
  run_units build
}

# The programs that labs run.
release() {
  build release $(parts src lab sim bench tests/io_relay)
  # The sanitizer keeps what is freed, so the heap's test needs this build.
  build/bin/io_relay_test --gtest_filter='Heap.*' --gtest_brief=1 --gtest_output="xml:$reports/"
}

# What judges labs and benchmarks, on made-up records.
judges() {
  REFRACT_GUIDED='' build release refract-sim
  $python -m pytest -q tests/judges
}

campaigns() {
  REFRACT_GUIDED='' build release $(parts sim bench)
  $python -m pytest -q -n $(((cores + 7) / 8)) tests/sim
}

# Each search wants a core, and a few gigabytes.
model() { $python -m pytest -q -n $(((cores + 2) / 3)) tests/model; }

# Debian 12's two, and the one whose verifier has counted most.
kernels() {
  REFRACT_GUIDED='' build release tap_test refractctl refract-tap refract-relay
  xargs -n 1 -P "$cores" tests/tap/on_kernel.sh <<<'6.1 6.12 6.18'
}

cross() { packaging/cross/build.sh; }

# report_as STAGE: the tests that follow count for that one.
report_as() {
  reports=$results/$1
  mkdir -p "$reports"
  export PYTEST_ADDOPTS="${PYTEST_ADDOPTS:-} --junitxml=$reports/pytest.xml"
}

# prepare_labs TEST...: builds, learns profiles, and runs those of the tests that time something.
prepare_labs() {
  build release $(parts src lab sim bench)
  export REFRACT_NO_BUILD=1
  # On all cores, since a busy machine puts its own delays into the recorded visits.
  $python -c 'from lab import plan, profiles, runtime
profiles.learned(runtime.lab_name(), plan.Options())'
  report_as alone
  # With 5, pytest says that none of them does.
  (($# == 0)) || $python -m pytest -q -m alone "$@" || (($? == 5)) || failed+=(alone)
}

# The real programs, most of them in labs. tests/conftest.py shares the cores out among the workers.
lab_tests=(tests --ignore=tests/{judges,model,sim})
programs() {
  $python -m pytest -q --durations 5 -m 'not alone' -n $((($(nproc) + 2) / 3)) --dist loadfile \
    "${lab_tests[@]}"
}

# What `cross` has built.
windows() { LAB=${LAB:-lab}0 tests/devices/run.sh windows; }
arm64() { LAB=${LAB:-lab}1 tests/devices/run.sh arm64; }

running=() failed=()

# start STAGE [CORES]: runs it in the background, if need be on that list of cores.
start() {
  mkdir -p build/stages
  (
    [[ -z ${2:-} ]] || taskset -pc "$2" $BASHPID >/dev/null
    # Nothing waits for these, so they take what the builds and unit tests leave.
    [[ ! $1 =~ tidy|model|cross ]] || renice -n 19 $BASHPID >/dev/null
    trap 'echo "(ended at $SECONDS s)"' EXIT
    report_as "$1"
    "$1"
  ) >"build/stages/$1.out" 2>&1 &
  running+=("$! $1")
}

# Waits for each stage that has been started, and prints its output.
finish() {
  local job
  for job in "${running[@]}"; do
    echo "== ${job#* }"
    wait "${job% *}" || failed+=("${job#* }")
    cat "build/stages/${job#* }.out"
  done
  running=()
}

# Each device takes four cores. If that would leave the programs fewer, they take turns.
run_waiting() {
  local free stage devices=$(($# - 1))
  free=($($python -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
  for stage; do
    if ((cores < 8 * devices)); then
      start "$stage"
      finish
    elif [[ $stage != programs ]]; then
      start "$stage" "$(IFS=, && echo "${free[*]:0:4}")"
      free=("${free[@]:4}")
    else
      start "$stage" "$(IFS=, && echo "${free[*]}")"
    fi
  done
  finish
}

run_stages() {
  local stage labs=() timed=()
  for stage; do
    [[ " ${computing[*]} ${waiting[*]} " == *" $stage "* ]] ||
      { echo "no stage named $stage; there are ${computing[*]} ${waiting[*]}" >&2 && exit 2; }
  done
  install_packages packaging/cross/packages.txt
  for stage; do
    if [[ $stage == programs ]]; then
      labs+=(programs) timed=("${lab_tests[@]}")
    elif [[ " ${waiting[*]} " == *" $stage "* ]]; then
      labs=("$stage" "${labs[@]}")
    else
      start "$stage"
    fi
  done
  finish
  ((${#labs[@]} == 0)) || { prepare_labs "${timed[@]}"; run_waiting "${labs[@]}"; }
}

choose_subjects() {
  local subject found
  lab_tests=()
  for subject; do
    found=$(find tests/lab tests/operator -name 'test_*.py' -path "tests/*$subject*" | sort)
    [[ -n $found ]] || { echo "no lab test has '$subject' in its file's name" >&2 && exit 2; }
    lab_tests+=($found)
  done
}

case ${1:-} in
  quick)
    since=$(git merge-base HEAD "${2:-main}")
    install_packages
    for stage in style judges plain_units tidy_changed; do
      start "$stage"
    done
    finish
    ;;
  lab)
    if (($# == 1)); then
      find tests/lab tests/operator -name 'test_*.py' -printf '%f\n' | sed 's/^test_//; s/\.py$//' |
        sort | xargs | fold -s
      exit
    fi
    choose_subjects "${@:2}"
    prepare_labs "${lab_tests[@]}"
    report_as programs
    programs || (($? == 5)) || failed+=(programs)
    ;;
  *)
    export REFRACT_GUIDED=${REFRACT_GUIDED-1}
    (($#)) || set -- "${computing[@]}" "${waiting[@]}"
    set -- ${@/#devices/windows arm64}
    run_stages "$@"
    left_out=$(printf '%s\n' "${computing[@]}" "${waiting[@]}" | grep -vxF "${@/#/-e}" | xargs) || true
    ;;
esac
echo "== in all"
[[ -z ${left_out:-} ]] || echo "Stages that were not asked for: $left_out"
$python tests/tally.py "$results"
((${#failed[@]} == 0)) || { echo "== failed: ${failed[*]}" && exit 1; }
echo "== passed in $SECONDS s"
