# How `./run` and the tests install and build what they need. Source it from the project's root.

# install_packages [LIST...]: the usual ones, and those in these files.
install_packages() {
  local wanted missing
  wanted=$(grep -hv '^#' packaging/build-packages.txt "$@" | xargs -n 1 | sort -u)
  missing=$(comm -23 <(echo "$wanted") \
    <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u))
  [[ -n $missing ]] || return 0
  echo "Installing:" $missing >&2
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends $missing >/dev/null
}

# parts FOLDER...: the targets that build all that lies in these folders.
# A project of its own, such as a program that embeds the client, is no part.
parts() { grep -rL --include=CMakeLists.txt '^project(' "$@" | sed 's/CMakeLists.txt$/all/'; }

# build release|sanitize TARGET...: with REFRACT_GUIDED, a release build also makes the relay of
# cmake/Guided.cmake, which labs then run. Silent unless it has work to do or fails.
build() {
  [[ -z ${REFRACT_NO_BUILD:-} ]] || return 0
  local folder=build/$1 targets=("${@:2}")
  [[ $1 != release ]] || folder=build
  [[ $1 != release || -z ${REFRACT_GUIDED:-} ]] || targets+=(guided)
  mkdir -p "$folder"
  (
    flock 9
    install_packages
    [[ -f $folder/build.ninja ]] || { echo "Building in $folder" && cmake --preset "$1" >/dev/null; }
    ninja -C "$folder" "${targets[@]}" >"$folder/build.log" || { cat "$folder/build.log" && false; }
  ) 9>"$folder/lock" >&2
}
