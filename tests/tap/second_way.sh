#!/bin/sh
# Runs in on_kernel.sh's guest, whose kernel has bonds. A real tap on a bond must be heard by a real
# relay after the loss of either way, and not after the loss of both.
set -eu
mkdir -p /run /sys/fs/bpf /station
mount -t bpf bpf /sys/fs/bpf
cd /station
ip netns add relay
beyond() { ip netns exec relay "$@"; }
ip link set lo up
beyond ip link set lo up
beyond ip link add switch mtu 3400 up type bridge
beyond ip address add 198.19.0.2/24 dev switch
ip link add back mtu 3400 type bond mode active-backup miimon 20
for way in way0 way1; do
  ip link add $way mtu 3400 type veth peer name $way mtu 3400 netns relay
  ip link set $way master back
  beyond ip link set $way master switch up
  # A veth takes frames from XDP_TX at once only if it has a program too.
  beyond ip link set $way xdp object /tools/pass.o section xdp
done
ip link set back up
ip address add 198.19.0.1/24 dev back
for side in west east; do
  ip link add $side up type veth peer name $side-far
  ip link set $side-far up
done

refractctl init
refractctl set station persona libcurl
refractctl tap add tap0 --address 198.19.0.1 --client-interface west --decoy-interface east \
  --backplane-interface back --source-filter --second-way
refractctl set tap0 max_flows 1000
refractctl relay add relay0 --address 198.19.0.2 --public-addresses none --nat64-prefixes none
refract-tap --fleet fleet.toml --name tap0 &
beyond refract-relay --fleet fleet.toml --name relay0 &

# await COUNT: until the relay hears so many taps, and the tap so many relays, for two seconds on end.
await() {
  steady=0
  for _ in $(seq 300); do
    steady=$((steady + 1))
    beyond wget -qO- http://127.0.0.1:9402/metrics 2>&1 | grep -qx "refract_relay_taps_up $1" &&
      wget -qO- http://127.0.0.1:9401/metrics 2>&1 | grep -qx "refract_tap_relays_up $1" || steady=0
    [ $steady -lt 10 ] || return 0
    sleep 0.2
  done
  echo "the tap and the relay never heard $1 of each other"
  exit 1
}
await 1
for way in way0 way1; do
  beyond ip link set $way down
  await 1
  beyond ip link set $way up
  await 1
done
beyond ip link set way0 down
beyond ip link set way1 down
await 0
echo "PASSED: a tap outlives the loss of either way"
