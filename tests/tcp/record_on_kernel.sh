#!/bin/bash
# Records every script on another kernel, for `tcp_test --gtest_filter='OlderLinux.*'` to compare.
# Usage: tests/tcp/record_on_kernel.sh linux-image-VERSION-amd64.deb tests/tcp/transcripts/SERIES [SCRIPTS]
# SCRIPTS is a pattern, such as 'fq_*'.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
mkdir -p "$root"/{bin,tools,proc,dev,tmp} "$2"
dpkg -x "$1" "$work/kernel"
cp /bin/busybox "$root/bin"
for program in "$(dirname "$0")/../../build/bin/tcp_test" $(which ip tc sysctl dash); do
  cp "$program" "$root/tools"
  ldd "$program" | grep -o '/[^ ]*' | xargs cp --parents -t "$root"
done
for module in tun tcp_bbr sch_fq; do
  xz -dcf "$(find "$work/kernel" -name "$module.ko*")" >"$root/$module.ko"
done
echo "*Live/${3:-*}" >"$root/filter"
cat >"$root/init" <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin; ln -sf /tools/dash /bin/sh
mount -t proc proc /proc; mount -t devtmpfs dev /dev
for module in /*.ko; do insmod "$module"; done
PATH=/tools:/bin TCP_SAVE=/tmp /tools/tcp_test --gtest_also_run_disabled_tests --gtest_filter="$(cat /filter)"
cd /tmp; tar c *.gz | base64 >/dev/ttyS1; sleep 10; poweroff -f
INIT
chmod +x "$root/init"
(cd "$root" && find . | cpio --quiet -o -H newc) >"$work/initrd"
# The guest's clock counts its instructions, so emulation does not slow the kernel's answers.
timeout 900 qemu-system-x86_64 -icount shift=0,sleep=off -cpu max -m 1G -nic none -display none \
  -serial stdio -serial "file:$work/recordings" -no-reboot -kernel "$work"/kernel/boot/vmlinuz-* \
  -initrd "$work/initrd" -append "console=ttyS0 quiet panic=-1" </dev/null
base64 -di "$work/recordings" | tar xm -C "$2"
