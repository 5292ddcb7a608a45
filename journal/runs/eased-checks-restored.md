# What became of the checks that were eased before 0.6.0

Subject: Testing

A model that wrote none of the code listed what had been weakened between 5b999a08 and 3222be88. A developer (a model) then went through that list. Runs were on four cores of an overloaded machine.

## Eased tests

| Commit | Check | Now |
|---|---|---|
| 8109aaf6 | A farewell within 3 s of contact had become 4 | 3 s again, on eight seeds where it had one. The delay was [bug 6230](../bugs/fixed/6230-a-farewell-went-to-a-missing-family.md) |
| 8109aaf6 | A chat's 5 s had become an expected failure | **Not mended.** It stays a strict expected failure, and [bug 1101](../bugs/open/1101-chats-resume-late.md) now has its trace |
| 8109aaf6 | `AnyUser` averages two spans, and four `DemandTest` lost their numbers | Left, as [its reader](check-of-tests-after-the-bottlenecks.md) left them |
| 09c23b77 | Counts were tried on pages, not objects | Both are. Objects have their bound of 2 and a stored profile, since it was the recording that a busy machine spoiled. Both await a flow's end again |
| 370c1a56 | Go could leak 1.2 KB a run | 0.3 KB, and 5 KB for each new thread. The whole 120 runs keep the old 200 KB. The heap's figure had included malloc's caches and Go's spare stacks. Without them C gained 0 bytes in 100 runs, and Go 12 to 13 KB |
| 984581e7 | Five tries for a request that wants no answer | One. The request and its FIN share a segment, and the client's host has the highest ordinary priority. The client must still run within 0.5 s, which is the product's limit |
| 984581e7 | Bug 1721's expected failure went | Its old case passes in `Forwarder.NorARedirection`. What is left fails as expected in `test_an_early_redirection_cuts_no_upload` |
| a9876ee0 | A warden's drain in 5 and 15 s | 3 and 10 s |
| 08f209e9 | Bug 3962's leak passed for a miscount | The judge objects, and the leak is an expected failure of the simulator |
| 34cda498 | The tap's delay is measured with polling | The results say so beside the figure |

## Checks that could not fail

| Check | Now |
|---|---|
| Bug 1's expected failure | Strict, on a stored profile of 16 visits. Six runs scored 96 to 99%. The capture with three decoys and 120 visits no longer has a test of this score |
| `test_a_seed_does_not_fail_as_it_once_did` | Deleted. Its causes were never known, so they cannot be staged |
| Bug 3964's test | It plays the outage |
| Skips on a busy machine or with another Chromium | A run ends with each skip and its reason, apart from the expected failures |

## Tests that failed now and then

| Test | Now |
|---|---|
| `test_a_site_that_turns_to_bbr_is_learned_again` | It did not fail. [One false pace](../bugs/fixed/6231-a-long-stall-gave-a-false-pace.md) was seen and mended. [Bug 1865](../bugs/open/1865-bbr-at-163-percent.md) stays open |
| `test_nor_is_one_whose_forwarder_needs_several_bytes_to_learn_that` | The test had 0.6 s in which to close its socket. The kernel now resets the fifth byte |
| `test_a_busy_decoys_relay_joins_records_as_it_does` | It had not failed, but a recording on a busy machine could have let it pass. It has a stored profile |
| `test_a_network_that_has_denied_having_a_nat64_is_not_asked_again` | It once got no first query, at a load of 85. No program asked the client for anything, and unasked it seeks a station only for 10 s. A client that is stopped for 11 s as it starts sent none either. Now a program asks, here and in two neighbours, and the stopped client sends its query |
| A warden's lab that did not start, once in ten | **Not traced.** A tap that was started 6 s late became ready with no warden, so the lab's order was left. See [bug 6121](../bugs/open/6121-no-witness-without-any-word.md) |
| The others on the list | Their cures were judged fair, and are unchanged |

## Expected failures that could still pass by luck

These were read for what they rest on. The sleeps in the lab's and operator's tests were read too, but for those of `test_stream_ends.py`, and no other was changed.

| Bug | What a pass would take | Seen |
|---|---|---|
| 10 | No leak in half a second off the taps | 30, 38 and 43 leaks |
| 152 | All twelve streams whole within 100 s | Most were not, in two runs; the slowest had 33 of 200 KB |
| 1781, under Wine | The test stands still for 2 s between two calls | Not run |
| 2026 | The client's pause of a minute ends within the test's 15 s | Not run |

## Not part of this work

The README's and the changelog's entries, the main number on a backplane with delay, the judge's errors 3880 and 3966, and telling new faults from known ones. Entries that the list called fair are unchanged.
