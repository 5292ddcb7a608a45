# Bug 395: a port that is wrong for a while locks a site's users out

**Found** by an independent tester (a model), on the real programs. 0.3.0 has it too.

**Showed** for a connected user who reached only `app`, which was listed with port 4433 for 9 s. After a restart the user got no page, in two runs of two. With an address that was wrong for as long, they got one.

**Cause.** The last flows bring the bundle with the wrong port, and only the right one leads to a later bundle. The fix of bug 366 keeps addresses that a list takes away, but a decoy had one port for all of them.

**Fix.** What is withdrawn is an address with its port, and `Addresses` gives turns to such endpoints, the listed ones first. They are forgotten by the same test as before.
A listing has one port, so `decoys` has one more entry under the site's name for each port with withdrawn addresses. The layout of an entry is as it was, and 0.3.0 reads such a file.

| Option that lost | Why |
|---|---|
| Keep the old port until the new one has worked | It never tries the new one, and so locks out the users of a site that has really moved. |
| Several listings in one entry | 0.3.0 would drop a site of the catalogue. |
| Try every known address with every known port | It dials places that nobody ever listed. |

**Cost and limit.** A user who cannot otherwise load a page dials both ports, and a SYN to one may race a SYN to the other, as between addresses. Only the last four withdrawn endpoints of each family are kept,
and since [bug 1522](../open/1522-no-way-to-a-newer-bundle.md) the one that has served is among them. A catalogue's site now keeps its withdrawn addresses over a restart even if it has four listed ones.

**Tests.** `test_a_port_that_was_wrong_for_a_while_locks_nobody_out`, and `Relisting.APortThatIsTakenAway*` with the three after it.
That test and the two of bug 366 used to read the decoy's listing. They now look at what is dialled.
