"""Gives a client's TCP the headers of another system. Linux still times its ACKs and repeats."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class System:
    sysctls: dict[str, object] = field(default_factory=dict)
    route_metrics: str = ""
    shell: tuple[str, ...] = ()


# Linux ends a SYN's options with SACK and the scale, and Windows the other way round. Two whole
# words change places, so the checksum holds.
_SCALE_BEFORE_SACK = (
    "nft 'table inet system { chain output { type filter hook output priority mangle; "
    "tcp flags == syn @th,192,64 0x0101040201030308 @th,192,64 set 0x0103030801010402; }; }'")

# The largest receive buffer sets the window scale: 8 for Windows, and 9 for Android.
SYSTEMS = {
    "linux": System(),
    "windows": System({"ipv4.tcp_timestamps": 0, "ipv4.tcp_rmem": "4096 131072 12000000",
                       "ipv4.ip_default_ttl": 128, "ipv6.conf.eth0.hop_limit": 128},
                      shell=(_SCALE_BEFORE_SACK,)),
    "android": System({"ipv4.tcp_rmem": "524288 2097152 16777216"}, "mtu 1400 initrwnd 60"),
}
