# A check of the tests that changed with the work on bottlenecks

Subject: Testing

A model that wrote none of the code read the changes to existing tests, judges, checkers and the load rig since `b8fecf73`, and then the product's. It ran the old forms of the eased client tests against the new client.

## Eased when one forecast replaced two

The product was changed for none of these, so the first three are losses that stand.

| Test | What was eased | The old form now gives | Now |
|---|---|---|---|
| `OneLightDecoy.AChatGoesOn…` | The client first listens for 20 s | 7.3 s, against 5 | The old case is back, as an expected failure of [bug 1101](../bugs/open/1101-chats-resume-late.md) |
| `SlowListener.TellsItsRelay…` | The bound of 3 s from the first contact was dropped, and the whole cut from 23 s to 20 | 3.8 s | 4 s, and the 20 s |
| `AnyUser.ItMakesUpFor…` | The last bound is on the mean of two spans | 40 to 46 flows against 38 or 39, for 3 seeds of 12 | Left so. It is looser for one span |
| Four of `DemandTest` | They ask which rule is used, and no longer read the old guesses' numbers | A new page's patience is 1.14 times the first's, against 1.1. A large page's late wave expects 259 KB, against 55 | As strict about the rule. One bound on patience is back, within a tenth where it was exact |

## New excuses and figures

- **A visit's own long pauses.** A pause of up to 12 s, with the slack of 13, excuses nothing beyond the old 25 s, so the older parts are judged as before.
  One gap is left: a real decoy that closes after 25 s of silence passes, even if its script would have closed much later. That has since been closed: the silence must last as long as the script's last pause, less the 13 s.
  The judge would also have crashed on two flows that match one line of a client's log, if only one was silent. That is mended.
- **`bench peak`** left a chat that hung with no error out of its bound on late errors. Such a chat now fails the run.

## As strict as before

| Change | Why |
|---|---|
| Queued flows | Tests were only added |
| `Sockets.EndAsTheirScripts…` | Three seeds must be clean, and one of them must show a successor's close |
| `AdmissionTest`, `ABusyShard…` | Their inputs follow the new rule for load, and their assertions are the same |
| The hook's lab test | It asserts more. But no test now has the last open link fail while a drained one is up |
| The load rig | Its limits and its check of every byte are the same. [Its cost in truth](../decisions/cheaper-load.md) is about 2% on a page and the backplane's delay, so versions compare only on one rig |

The new tests of a tap's queues passed 59 times of 59 on a busy machine, 32 of them while their process was stopped for 0.4 or 2.5 s at a time. The new lab and browser tests were read, and not run.

## The product

No loss of data, wrong answer or dead code was found. `ShortestTrip` took any short sum for proof, even a negative one, which only clocks that disagree can give. 4223ae44 mends that.
