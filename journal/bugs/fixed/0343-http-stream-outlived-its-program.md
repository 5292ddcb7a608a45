# Bug 343: an answered `http://` stream outlived its program

**Found by** an independent tester (a model) that tested the client.

**How it showed.** A program had its answer, or the proxy's 502, and exited. A site that went on sending, as after `curl -I` of a live stream, was downloaded and thrown away without end, at about 1 Mbit/s. A silent site kept its place in the tunnel.

**Cause.** Since bug 60's fix the proxy sends its FIN behind the answer and drops whatever follows. With the program's FIN that connection is over, so it never shows the reset by which a program is known to have gone.

**Fix.** Such a program's FIN counts as its going, once all is delivered both ways. The site is then reset if it sends more, as a closed socket would do, or if it is still open after 30 s.
A first version reset it at once. That could have hit a site that answered early and has yet to read an upload out of its own kernel.

**What is left.** It needs the relay's receipt, which version 0.3.0 does not give. A program that keeps its socket open after the proxy's FIN keeps its stream.

**Tests.** `*.OneThatWasDismissed*` and `test_a_site_that_sends_on_is_reset_once_its_program_has_gone`.
