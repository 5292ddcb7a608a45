# A takeover before the first request

Subject: Tags and the handoff

## Problem

Only the cookie of a first request carries frames, since the request must be valid HTTP. In the pages model, room in the whole request was worth 19% of the wait at equal wire, and cut a chat from 21 to 8 MB an hour.
That run only pretended that a relay had proved itself in time. Can one?

## The model

`model/early_takeover.pml` lets a relay claim at any time, and the client seal its request whenever it may. With its four safeguards, no order of events ever seals a request. So one has to go:

| Left out | Design | Counterexample |
|---|---|---|
| `PROOF` | The client seals on a guess | No claim wins, and the decoy gets a record that does not open. Breaks P4. |
| `PROMPT` | The relay claims at the Finished, and the client waits for its first record | The request leaves a round trip after a browser's: a fixed tell, which also costs the round trip that was to be saved. |
| `COUNTED` | The relay claims without having seen what the gate passed | The client hears both. Breaks P1, and gains nothing. |
| `FRESH` | The relay claims at the hello, and makes up the server's whole flight | A copied hello is taken over: hello, claim, grant. Breaks rule 6. |

The cause is TLS 1.3's order. A request leaves with the Finished, so the proof must lie in the server's flight. But the Finished is the first thing from the client that a replay cannot copy.

## The takeover at the hello

Without replays the last design passes the model, P1 and P4 included. The gate needs no new rule, and a lost race could fall back on today's handoff. It would take:

- The offer in the tag, and a MAC there over the whole hello, so that a tag beside another key share stays plain.
- The proof in `ServerHello.random`, and then records of the lengths and times of the decoy's flight. No stored profile has those, and neither has a will.
- Two trips over the backplane within the decoy's round trip, where a claim needs one today.
- Tickets. The decoy would never finish a handshake, so it would issue none. A made-up ticket is shown in the clear in the next hello, where a censor can compare its key name with real ones.

## Decision

It is not built, and so was not run in the simulator. A relay cannot refuse every replay: a tag lives for a day, and a restarted shard has forgotten it. A censor on the path can also send its copy first.
Today such a copy meets the real decoy. It would then meet our imitation of a TLS server's handshake, and any difference would show that the hello was tagged. That is too much to pay for under a fifth of the wait.
