"""The whole device on a network whose name server has a link-local address, as many routers do."""

import pytest

from lab import device, session
from lab.plan import Options


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1543")
def test_a_query_to_a_link_local_name_server_is_answered():
    with session.running("link-local", Options(taps=1, relays=1, clients=1)) as lab, \
            device.folder() as home:
        host, dig = lab.plan.clients[0], ["dig", "+short", "blocked.example"]
        device.remove_proxy(lab, host)
        lab.output(host, "ip address add fe80::2/64 dev eth0 nodad".split())
        device.start(lab, host, home, "device")
        made_up = lab.output(host, dig)
        assert lab.run(host, [*dig, "+tries=1", "@fe80::53%eth0"], capture_output=True,
                       text=True).stdout == made_up
