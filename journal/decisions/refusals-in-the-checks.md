# Why the promise checks refuse thousands of streams

Subject: Testing

The checks of 0.5.0 refused 2,074, 2,623 and 6,647 streams. The count measures time without service more than it does users. Each user opens five tiny streams a second, and has four lanes that try again after 0.28 s.
So one user who is refused at once adds 19.5 a second.

**The old checks.** Their records are gone, but a seed fixes the routes. These parts had a user whose only way to a station was `photos`. Such a user is told `no room` after 20 to 45 s, and is then [refused at once](../bugs/open/1521-held-streams-crawl.md).

| Seed | Parts, and their seconds | At most, calculated | Refused |
|---|---|---|---|
| 814207 | `absences` 150 | 2,900 | 2,074, of which that user is known to have had 2,046 |
| 260553 | `loss-2` 150, `one-tap` 60, `pairs` 100, `ends` 150 | 9,000 | 2,623 |
| 947118 | `overlapping` 360 | 7,000 | 6,647 |

So that one cause is enough for each count. Others cannot be ruled out, least of all for 260553.

**Newer records,** read by the client's state at each refusal:

| Run | Refused | Of those |
|---|---|---|
| `outages` 582020 | 3,806 | 2,734 in `station busy or away`, 994 in `no network`, and 78 in `connected` or `connecting`. All had waited 10 or 45 s |
| `crowd`, `overload`, `udp`, `egress`, `http`, `direct`, from 582019 | 0 | |
| `crowd` 6, with six narrow users | 2,249 | Over 2,000 were of users with only `feed` or `files`, who cannot send five streams a second in a crowd |

No further bug showed.
