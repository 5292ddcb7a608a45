# Bug 1545: in a crowd, a user with only a feed for a decoy has streams stand still (much eased)

**Found by** the promise check: `--part crowd --seed 6 --clients 8 --seconds 60`.

**How it shows.** Ten streams of that user, some of one byte, had no byte and no error for over 60 s, and one association had no answer for as long. With no limit on the relay's flows, the same user had 323 whole streams and two long waits.

**Causes.** Such a user can send about 40 bytes a second in a crowd. They were traced in the flow log, and in the client's model with the lab's profiles.

| Cause | Fix |
|---|---|
| Refusals leave a tunnel a flow in 3 s. Datagrams, debts and trials choose first, and took decoys that promise more room and had never worked. The feed got none for 39 s | While flows are few, such decoys get one in 10 s |
| Every stream that had waited was dialled, over 100 at once. Each was confirmed, and its first bytes then queued behind the others' openings | In a crowd, and with no decoy that has room upward, one is dialled only if under 12 short streams have bytes waiting, and none is stuck |
| A starved stream sent one byte in 20 s, though it had only 25 | Up to 128 bytes go whole |
| Refused flows passed for frozen ones | [Bug 1800](../fixed/1800-refused-flows-set-a-horizon.md) |
| A second tunnel got no probes | [Bug 1547](../fixed/1547-small-streams-wait-after-an-outage.md) |

**What failed.** A limit only for rationed seats: a new tunnel has not heard of its seat, and the news can wait behind a profile. A limit that counted only unsent openings: those lost with refused flows piled up.
A limit for all users: with so little waiting they bought only the lightest visits, and `crowd` 582019 refused 54 streams where it had refused none.

`--part crowd --seed 6 --clients 7 --narrow 6` ran once on each build, on four shared cores.

| | Before | After |
|---|---|---|
| `silent_cut` | 245 | 8 |
| `long_wait`; `swallowed` | 28; 2 | 15; 1 |
| Streams refused | 2,249 | 2,092 |

`crowd` 582019, with one narrow user, did not gain: 3 `silent_cut`, 4 `long_wait` and no refusal before, and 4, 2 and 47 after. Its cases are transfers that wait for their turns.
Two of the later ones were uploads that stood for a minute. Lost bytes of a held upload then bought no room, which fits. That is mended, and was not run again.

**Cost.** In the model such a user has more streams refused. A better decoy is found later in a crowd.

**Later.** Twelve waiting streams still starved each other for 60 to 73 s on 6 of 40 seeds of `CrowdedUser.IsRefusedWhat*`, and ten did on 4. The limit is now eight, with which none did.

**What stays.** Anything over a few kilobytes takes such a user over a minute, which is [bug 314](0314-long-wait-for-an-upload.md). Most of a call's datagrams find no room.

**Tests.** `CrowdedUser.IsRefusedWhat*`, `Standstill.DatagramsDoNotSpend*` and `LittleRoom.AShortMessage*`. `CrowdedUser.ItsUploads*` is expected to fail.
