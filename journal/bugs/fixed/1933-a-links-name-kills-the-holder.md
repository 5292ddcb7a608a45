# Bug 1933: a link's name made a firewall's reload leak

**Found by** a tester (a model), in the fix of [bug 1122](1122-the-block-sees-only-the-ip-layer.md).

**How it showed.** With an idle bridge named `тел` or `网卡`, a bound socket's datagrams reached the wire at `nft flush ruleset`.

**Cause.** The name went to the holder, `nft --interactive`, which ended, and with it all the tables that outlive a reload. The keeper started another and told it the same.

**Fix.** The holder is told only of links whose names are printable ASCII. The plain copy still covers all.

**Cost.** On the other links, guests and packet sockets can send from a reload until the keeper has seen it.

**Test.** `test_no_name_of_a_link_ends_the_holder`.
