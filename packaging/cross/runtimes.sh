# For libraries.sh: the C and C++ libraries with which Debian's clang builds for another system.

make_compilers() {
  local flags="--target=$target --sysroot='$root' -resource-dir '$root/clang'"
  flags+=" --start-no-unused-arguments -stdlib=libc++ -rtlib=compiler-rt -fuse-ld=lld -static"
  for tool in cc:clang:none c++:clang++:libunwind; do
    IFS=: read -r name program unwinder <<<"$tool"
    printf '#!/bin/sh\nexec %s-19 %s -unwindlib=%s --end-no-unused-arguments "$@"\n' \
      "$program" "$flags" "$unwinder" | install /dev/stdin "$root/bin/$name"
  done
  mkdir -p "$root/clang"
  ln -sfn "$(clang-19 -print-resource-dir)/include" "$root/clang/include"
}

build_musl() {
  "$top"/sources/musl-*/configure --target="$host" --prefix="$root" --disable-shared
  make -j"$(nproc)" install
  local kernel=(/usr/aarch64-linux-gnu/include/{asm,asm-generic,linux})
  [[ $target == aarch64-* ]] || kernel=(/usr/include/{x86_64-linux-gnu/asm,asm-generic,linux})
  cp -r "${kernel[@]}" "$root/include"
  ln -sfn . "$root/usr"
  cp "$top"/sources/musl-*/COPYRIGHT "$root/licences/musl"
}

# Debian's own build is for msvcrt, which knows no UTF-8.
build_mingw() {
  for part in headers crt libraries/winpthreads; do
    mkdir -p $part
    env -C $part DLLTOOL=llvm-dlltool-19 RC="llvm-windres-19 -I$root/include" \
      "$top"/sources/mingw-w64-*/mingw-w64-$part/configure \
      --host="$host" --prefix="$root" --with-default-msvcrt=ucrt --disable-lib32 \
      --disable-shared --disable-dependency-tracking
    make -C $part -j"$(nproc)"
    make -C $part install
  done
  cp "$top"/sources/mingw-w64-*/COPYING "$root/licences/mingw-w64"
}

# build_llvm PART PREFIX OPTION...
build_llvm() {
  cmake -S "$top/sources/llvm/$1" -B "$1" -G Ninja --toolchain "$here/$target.cmake" \
    --install-prefix "$2" -DCMAKE_BUILD_TYPE=Release -DCMAKE_TRY_COMPILE_TARGET_TYPE=STATIC_LIBRARY \
    -DCMAKE_C_COMPILER_TARGET="$target" "${@:3}"
  ninja -C "$1" -j"$(nproc)" install
}

# build_libcxx OPTION...
build_libcxx() {
  build_llvm compiler-rt/lib/builtins "$root/clang" -DCOMPILER_RT_DEFAULT_TARGET_ONLY=ON
  build_llvm runtimes "$root" '-DLLVM_ENABLE_RUNTIMES=libunwind;libcxxabi;libcxx' \
    -DLIB{UNWIND,CXXABI,CXX}_{ENABLE_SHARED,INCLUDE_TESTS}=OFF -DLIBCXX_INCLUDE_BENCHMARKS=OFF \
    -DLLVM_INCLUDE_TESTS=OFF -DLIBCXX_ENABLE_STATIC_ABI_LIBRARY=ON \
    -DLIBCXXABI_HAS_CXA_THREAD_ATEXIT_IMPL=OFF "$@"
  cp "$top/sources/llvm/libcxx/LICENSE.TXT" "$root/licences/libc++"
}
