#!/bin/bash
# Runs the data path's tests on another kernel, whose verifier may refuse what this one's accepts.
# Usage: tests/tap/on_kernel.sh linux-image-VERSION.deb
# Where Debian splits a kernel, give its linux-binary and linux-modules packages instead.
# It needs qemu-system-x86, busybox-static and cpio. `apt-get download` fetches a kernel's package.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
mkdir -p "$root"/{bin,proc,sys,dev,tools}
for package in "$@"; do
  dpkg -x "$package" "$work/kernel"
done
cp "$(find "$work/kernel" -name 'veth.ko*')" "$root/veth.ko"
cp /bin/busybox "$root/bin"
for program in "$(dirname "$0")/../../build/bin/tap_test" "$(which ip)" "$(which ethtool)"; do
  cp "$program" "$root/tools"
  ldd "$program" | grep -o '/[^ ]*' | xargs cp --parents -t "$root"
done
# Mounts can be made private only below a real mount point, which the first root is not.
cat >"$root/init" <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir /new && mount -t tmpfs root /new && cp -a /bin /lib* /usr /tools /veth.ko /new
mkdir /new/proc /new/sys && mount -t proc proc /new/proc && mount -t sysfs sys /new/sys
rm /new/bin/sh && cp /dash /new/bin/sh
PATH=/tools:/bin exec switch_root /new /bin/sh -c \
  'uname -r; insmod /veth.ko; tap_test --gtest_filter="*/kernel:Verifier.*"
   echo "exit $?"; poweroff -f'
INIT
chmod +x "$root/init"
cp /bin/dash "$root/dash"
mkdir -p "$root/usr"
(cd "$root" && find . | cpio --quiet -o -H newc) >"$work/initrd"
timeout 600 qemu-system-x86_64 -accel "${ACCEL:-tcg}" -cpu max -m 2G -smp 2 -nic none -nographic \
  -no-reboot -kernel "$(find "$work/kernel" -type f -name 'vmlinuz*')" -initrd "$work/initrd" \
  -append 'console=ttyS0 quiet panic=-1' </dev/null | tee "$work/log"
grep -q '^exit 0' "$work/log"
