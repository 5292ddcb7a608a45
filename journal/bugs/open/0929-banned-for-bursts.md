# Bug 929: under a censor who bans bursts, the client got itself banned again and again

**Found by** a tester (a model), on the running programs.

**How it showed.** The censor allowed three connections a second to one server, and banned whoever opened more for 60 s. The client drew 9 to 13 bans in a run, and its slowest pages took over a minute. Ordinary visitors drew none.

**Cause.** A page's visits start 3 ms apart. A decoy that fell silent only rested, and got the same burst when it was back.

**Fix, in part.** `BanWatch` knows a ban by its shape: a decoy falls silent at a burst of four flows in a second, stays so for 10 s while another answers, and then returns.
The client then starts flows 350 ms apart, for six hours or until the network changes, and tells its user of `--spacing`. An outage or a block for good has another shape, and slows nothing.

**Cost.** Pages then take 2 to 7 s in the lab. So they do if a decoy happens to go down at a burst and comes back.

**What is left.** The first bans of each run, and of each six hours, still come, and pages can wait a minute for them. If all decoys are banned within a second, that looks like an outage, and takes another round.
Only a default of 350 ms would avoid those, and it would slow every user's pages. To slow down as soon as a decoy falls silent would do so at every lost SYN.

**Tests.** `Bursts.*`, of which `TheFirstPageDrawsNoBan` is the expected failure.

**That default, tried** in the client's model: the first page drew no ban, and a megabyte took every user 4.9 s, where it takes 1.0. It was not kept.
