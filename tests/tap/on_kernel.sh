#!/bin/bash
# Runs the data path's tests on another kernel, whose verifier may refuse what this one's accepts.
# Its backplane port is a bond there, and second_way.sh follows.
# Usage: tests/tap/on_kernel.sh SERIES [FILTER], such as 6.12 'Verifier.*'.
set -euo pipefail
here=$(dirname "$0")
kernel=$("$here/fetch_kernel.sh" "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
mkdir -p "$root"/{bin,proc,sys,dev,tools,usr}
for module in veth tls bonding llc stp bridge; do
  cp "$(find "$kernel" -name "$module.ko*")" "$root/tools/$module.ko"
done
cp "$here/second_way.sh" "$root/tools"
echo '[[gnu::section("xdp")]] int pass(void*) { return 2; }' |
  clang++-19 -x c++ -target bpf -O2 -c - -o "$root/tools/pass.o"
cp /bin/busybox "$root/bin"
cp /bin/dash "$root"
for program in "$here"/../../build/bin/{tap_test,refractctl,refract-tap,refract-relay} \
  $(which ip ethtool); do
  cp "$program" "$root/tools"
  ldd "$program" | grep -o '/[^ ]*' | xargs cp --parents -t "$root"
done
# Mounts can be made private only below a real mount point, which the first root is not.
cat >"$root/init" <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir /new && mount -t tmpfs root /new && cp -a /bin /lib* /usr /tools /new
mkdir /new/dev && mount -t devtmpfs dev /new/dev
mkdir /new/proc /new/sys && mount -t proc proc /new/proc && mount -t sysfs sys /new/sys
rm /new/bin/sh && cp /dash /new/bin/sh
PATH=/tools:/bin exec switch_root /new /bin/sh -c \
  'echo; uname -sr
   for module in veth tls bonding llc stp bridge; do insmod /tools/$module.ko; done
   BONDED=yes tap_test --gtest_brief=1 --gtest_color=no && second_way.sh
   echo "exit $?"; poweroff -f'
INIT
chmod +x "$root/init"
(cd "$root" && find . | cpio --quiet -o -H newc) >"$work/initrd"
# The guest's clock counts its instructions, so no test notices how busy this machine is.
timeout 900 qemu-system-x86_64 -icount shift=0,sleep=off -cpu max -m 2G -nic none -display none \
  -serial stdio -no-reboot -kernel "$(find "$kernel" -type f -name 'vmlinuz*' -size +1M | head -n 1)" \
  -initrd "$work/initrd" \
  -append "console=ttyS0 quiet panic=-1 GTEST_FILTER=${2:-*/kernel:Verifier.*}" </dev/null >"$work/log" || true
grep -aq '^exit 0' "$work/log" || { cat "$work/log" && exit 1; }
grep -aE '^Linux|verified|PASSED|SKIPPED' "$work/log"
