# Bug 1530: downloads were cut in a long line (open)

**Found** by a developer (a model), on the real programs, in one run on a busy machine.

**How it showed.** Forty users fetched 4 MB each from a relay with `max_flows = 40`, which four of them fill. Of 49 downloads, 9 arrived, 36 were still under way at the program's limit of 120 s, and one was refused after 10 s.
Three were cut with an error, after 71, 107 and 117 s. The relay took 11 of its 16 MB, and a new user had a page in 2.8 s once the last download had ended.

**Cause.** Not traced. The guess is that the relay reads nothing from a waiting stream's destination for a minute, so the server gives up. [The line has no bound](bug-1520-a-deadline-that-moved.md).

It has no test yet.
