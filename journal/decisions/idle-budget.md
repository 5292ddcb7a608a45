# A budget for idling and small talk

Subject: The client and the tunnel

**Problem.** With only heavy decoys, a tester (a model) paid 1,600 to 2,250 MB an hour for a chat and 560 for an idle messenger. A held stream cost 140 to 260, and a client with no station made 50 visits in two minutes.
Each had a rule of its own, or none.

**Design.** A visit that no page, transfer, typing or new stream needs is a debt, which time pays off at 85 MB an hour. Small talk, and trials for held streams, may run up 90 s of it.
Listening never waits for that debt, but slows to half the budget. A search that has never met a station has half a budget of its own, and may spend an hour of that at once.

| Model, MB an hour | Idle, before | After | A line every 5 s, before | After |
|---|---|---|---|---|
| Five decoys | 7 | 7 | 21.5 | 21.5 |
| No `feed` | 125 | 85 | 183 | 93, and 75% of answers within 2 s, from 100% |
| `news` and `files` | 440 | 92 | 2,450 | 228 |
| `files` alone | 499 | 166 | 2,340 | 193 |

**The misses.** Both ends give a tunnel up within a minute, so a relay is asked every 38 s at any price, and a visit to `files` takes 1.7 MB. And `news` has room for about 20 bytes a second within the budget,
where that chat needs 34. Once 4 KB wait they are served as a page is; the alternative is a wait without bound.

| Tried first | Why it lost |
|---|---|
| The search shares the 90 s of debt | A station that had refused for 15 s was found 61 s late, and three tests of the search failed |
| Charge a try when it starts | Blocked decoys cost nothing, and used up the budget |
| Listen by the decoy that is steadiest for its bytes | That is `files`: 136 MB an hour. The lightest is used where the budget cannot pay for the steadiest |
| In debt, pause for twice a visit's own price | Answers up to 30 s late with `app`. Twice the mean price gives 12 s |

**Cost.** For these users a dead relay shows only at the next visit, and an outage that begins late in a pause has 17 to 25 s, not 45, before streams are reset ([bug 670](../bugs/open/0670-idle-budget-or-outage.md)).

**Since then** the longest pause is 10 s again, for that reason. The table is from before; its last two rows no longer hold, and it was not measured again.

**Tests.** `IdleBudget.*`.
