# Telling the price

Subject: Running a station

**Problem.** On two surveyed manuals, sending 1 MB took 607 MB, and nothing had warned the operator or the user.

## For the operator

| Option | Verdict |
|---|---|
| A formula over each site's mean visit | Not built. It would be a second scheduler, to be kept in step with the first. It would also have taken the best site for each use, which the client did not: see below. |
| The real client on the listed profiles, in virtual time | Chosen. The stand-in for the station moved from the tests to `src/rehearsal`. It takes 18 s for ten decoys. |

Against the lab, both with the client of dde2c68. The surveyed bed had 20 visits a site, and ran once with three users (two for the upload) on two busy cores.
The five decoys' lab figures are the published ones of 3274abf.

| | Surveyed bed: `decoy cost` | Lab | Five decoys: `decoy cost` | Lab |
|---|---|---|---|---|
| A page: seconds; wire for each useful byte | 5.0; 2.3 | 5.5; 2.1 | 3.1; 2.05 | 3.0; 1.85 |
| Chat, MB an hour | 111 | 97 | 36 | 31 |
| Idling, MB an hour | 80 | 71 | 3.0 | 3.2 |
| Sending 1 MB: MB; seconds | 414; 73 | 434; 92 | 4.1; 2.0 | Not measured |

Its direct page takes 1.2 s and the lab's 1.7, since its link loses nothing.

**A wrong guess.** At first every decoy was 80 ms away, and the upload came to 101 MB. With ten decoys or more a client kept only the nearest of each kind, so distances decide. Each of five users now has its own.
That also showed what the rule cost: without `python`, so with all nine in use, the same bed gave 12 MB for the upload, 45 an hour for the chat, 35 for idling, and 1.55 for a page.

## For the user

The client cannot know an upload's size, and has nobody to ask. So it tells the price of each megabyte, and goes on. It measures that over 5 MB on the wire, since a forecast from profiles misses decoys that fail.
A stretch in which more was received than sent does not count: a page's requests also form a backlog, and its bytes were spent on the answers.
