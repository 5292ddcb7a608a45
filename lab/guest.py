"""A stock server: nginx on a given kernel and network card, in an emulated machine.

It stands behind the decoy `docs`, at the address of that decoy's first further site.
"""

from pathlib import Path

from lab import network
from lab.runtime import Lab, run, wait_until
from lab.traffic import EXTRA, assets

# QEMU's name for each, and its driver.
CARDS = {"virtio-net-pci": "virtio_net", "e1000": "e1000", "e1000e": "e1000e"}

_MAKE = r"""
cd "$1" && mkdir -p root/{bin,proc,sys,dev,tmp,m,etc,site,var/log/nginx,var/lib/nginx}
dpkg -x "$2" kernel && cp kernel/boot/vmlinuz-* vmlinuz
for m in virtio_ring virtio virtio_pci{_modern_dev,_legacy_dev,} {,net_}failover dimlib "$3" \
    tcp_bbr sch_fq; do
  f=$(find kernel -name "$m.ko*")
  [[ -z $f ]] || { xz -dcf "$f" >root/m/$m.ko && echo "insmod /m/$m.ko" >>root/m/load; }
done
cp /bin/busybox /usr/sbin/nginx root/bin
ldd /usr/sbin/nginx | grep -o '/[^ ]*' | xargs cp --parents -t root
cp -rL /usr/share/doc/python3-doc/html/. root/site || true  # a few of its links lead nowhere
cp /etc/nginx/mime.types root/etc && cp "$4" root/etc/site.pem
echo root:x:0:0::/: >root/etc/passwd && echo root:x:0: >root/etc/group
cat >root/etc/nginx.conf <<END
daemon off; user root; pid /tmp/pid; events {}
http { include mime.types; access_log off; ssl_protocols TLSv1.3;
  server { listen 443 ssl http2; ssl_certificate site.pem; ssl_certificate_key site.pem; root /site;
    location = /upload { client_max_body_size 0; return 204; }
    location = / { add_header Set-Cookie "id=$(printf '$request_id%.0s' {1..9}); Max-Age=86400";
                   try_files /index.html =404; } } }
END
cat >root/init <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin; mount -t proc p /proc; mount -t devtmpfs d /dev; sh /m/load
echo $7 >/proc/sys/net/ipv4/tcp_congestion_control; echo $8 >/proc/sys/net/core/default_qdisc
ip link set eth0 up; ip address add $5/32 dev eth0; ip route add $6 dev eth0
ip route add default via $6; exec nginx -c /etc/nginx.conf
END
chmod +x root/init && (cd root && find . | cpio --quiet -o -H newc) >initrd && rm -r root kernel
"""


def start(lab: Lab, kernel: Path, card: str, control: str = "cubic",
          queue: str = "pfifo_fast") -> str:
    """`kernel` is one of Debian's packages. Returns the site's name, which the operator knows."""
    router, site = lab.plan.sites[:2]
    name, folder = network.server_name(site), lab.dir / "guest"
    folder.mkdir()
    run(["bash", "-ec", _MAKE, "make", folder, kernel.resolve(), CARDS[card],
         assets.key_and_chain(EXTRA["docs"]), site.ipv4, router.ipv4, control, queue])
    lab.output(router, ["sh", "-ec", f"""echo 1 >/proc/sys/net/ipv4/ip_forward
        ip address del {site.ipv4}/32 dev eth0; ip tuntap add guest mode tap
        ip link set guest up; ip route add {site.ipv4} dev guest"""])
    lab.spawn(router, "guest", [
        "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", 1024, "-nographic",
        "-no-reboot", "-netdev", "tap,id=n,ifname=guest,script=no,downscript=no",
        "-device", f"{card},netdev=n,romfile=", "-kernel", folder / "vmlinuz",
        "-initrd", folder / "initrd", "-append", "console=ttyS0 quiet panic=-1"])
    etc = network.ETC / lab.namespace(lab.plan.operator)
    (etc / "nsswitch.conf").write_text("passwd: files\nhosts: files\n")
    (etc / "hosts").write_text(f"{site.ipv4} {name}\n")
    wait_until(lambda: lab.run("operator", ["curl", "-fsm2", f"https://{name}/"],
                               capture_output=True).returncode == 0, "the guest's server", 180)
    return name
