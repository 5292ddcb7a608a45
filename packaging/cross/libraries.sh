#!/bin/bash
# usage: packaging/cross/libraries.sh [TARGET]
# Makes build/cross/TARGET/root: compilers for that system, and the client's libraries, static, from
# Debian's source packages. With no target it only fetches what all of them need.
set -euo pipefail
cd "$(dirname "$0")/../.."
here=$PWD/packaging/cross top=$PWD/build/cross
mkdir -p "$top"
source "$here/runtimes.sh"

# once FOLDER COMMAND...: runs the command in a new folder, unless it has succeeded there before.
once() {
  [[ ! -f $1.done ]] || return 0
  echo "Making ${1#"$PWD"/}" >&2
  rm -rf "$1" && mkdir "$1"
  (cd "$1"; "${@:2}") >"$1.log" 2>&1 &
  wait $! || { tail -30 "$1.log" >&2 && exit 1; }
  touch "$1.done"
}

# From this machine's mirror, with lists of our own, so that apt's settings stay as they are.
fetch_sources() {
  mkdir -p apt/lists/partial
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' 'Origin: Debian' |
    sort -u >apt/sources.list
  local apt=(apt-get -o "Dir::Etc::SourceList=$PWD/apt/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt")
  "${apt[@]}" update
  "${apt[@]}" source abseil brotli libsodium nghttp2 openssl zlib
  "${apt[@]}" source --download-only llvm-toolchain-19
  mkdir llvm
  tar -xf llvm-toolchain-19_*.orig.tar.* -C llvm --strip-components 1 --no-wildcards-match-slash \
    --wildcards '*'/{cmake,compiler-rt,libc,libcxx,libcxxabi,libunwind,llvm/cmake,runtimes}
  # Debian adds -latomic, which no 64-bit system needs.
  sed -i /--push-state/d abseil-*/absl/copts/AbseilConfigureCopts.cmake
  # From Debian 13: the older MinGW has no stack protector, and the older musl no DNS by TCP.
  sed -i -n 's/ bookworm / trixie /p' apt/sources.list
  "${apt[@]}" update
  "${apt[@]}" source mingw-w64 musl
}

build_openssl() {
  cp -a "$top"/sources/openssl-*/. .
  ./Configure "$openssl" -O2 --prefix="$root" --libdir=lib --openssldir=/usr/lib/ssl \
    no-{shared,tests,module,legacy,dso,engine,autoload-config,sock,ui-console,comp} \
    no-{cmp,cms,ct,ocsp,srp,ts,aria,bf,camellia,cast,des,idea,rc2,rc4,seed,sm2,sm3,sm4,whirlpool}
  make build_generated
  make -j"$(nproc)" libcrypto.a
  cp libcrypto.a "$root/lib"
  mkdir -p "$root/include/openssl"
  cp include/openssl/*.h "$root/include/openssl"
}

build_sodium() {
  cp -a "$top"/sources/libsodium-*/. .
  autoreconf -fi
  ./configure --host="$host" CFLAGS="-O2 -fPIC" --prefix="$root" --disable-shared
  make -j"$(nproc)" -C src install
  cp libsodium.pc "$root/lib/pkgconfig"
}

once "$top/sources" fetch_sources
(($#)) || exit 0

target=$1
root=$top/$target/root
case $target in
  x86_64-windows-gnu) host=x86_64-w64-mingw32 openssl=mingw64 libc=mingw musl=OFF ;;
  aarch64-linux-musl | x86_64-linux-musl) host=$target openssl=linux-${target%%-*} libc=musl musl=ON ;;
  *) echo "there is no build for $target" >&2 && exit 2 ;;
esac
mkdir -p "$root"/{bin,include,lib/pkgconfig,licences}
make_compilers
export CC=$root/bin/cc AR=llvm-ar-19 RANLIB=llvm-ranlib-19 NM=llvm-nm-19 STRIP=llvm-strip-19
once "$top/$target/libc" build_$libc
once "$top/$target/libc++" build_libcxx -DLIBCXX_HAS_MUSL_LIBC=$musl
once "$top/$target/openssl" build_openssl
once "$top/$target/sodium" build_sodium
# These are only headers, and the same for every system.
for name in asio asio.hpp boost CLI fmt nghttp2 nlohmann spdlog; do
  ln -sfn "/usr/include/$name" "$root/include/$name"
done
