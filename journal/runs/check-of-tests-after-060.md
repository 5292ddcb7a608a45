# A check of the tests that changed after 0.6.0

Subject: Testing

A model that wrote none of the changes read every change to an existing test, fixture, judge or workload between `3222be88` and `70281679`, and glanced at the new tests.
It ran only the judges' tests, which pass, and changed no test. So each "may fail" below comes from reading. Every new test asserts something.

| Check | What changed | Verdict |
|---|---|---|
| `test_no_request_follows_the_error_that_a_removal_gives` | This expected failure became `test_a_relay_that_reads_of_its_removal_delivers_no_more` | **Eased in part.** The refusal of a plain removal follows bug 3470. But the lab's relay reads the operator's own fleet file, though it is cut off, and the site now reads only after the relay's reset. A forced removal that the relay never reads of still delivers after the error (bug 3300), and no test shows it. Mend: keep the old test as 3300's strict expected failure, with `--force` and a copy of the file for that relay |
| `SendsAgainSoonAfterAnOutage` | An expected failure with 13 s of loss and a limit of 2 s became a test with 28 and 10 s | **Eased in the letter, and fair.** The old one would still fail. It was a model at a fifth of the size, which a cap of 5 s does not follow, and 10 s is its limit at full size (bug 3493) |
| `test_a_seed_does_not_fail_as_it_once_did` | Deleted | **Dropped, and fair.** Its seeds no longer met their faults |
| `test_no_model_scores_significantly_over_52_percent` | Strict, on one decoy and a stored profile of 16 visits | Stricter, since it could not fail. No test now scores the capture of three decoys; put that back when bug 1 is mended |
| `test_a_stalled_host_stands_still_and_loses_no_frame` (new) | | **May fail.** One `curl` must succeed while all nodes stall, with 8 ms of backplane. Under those conditions the simulator refuses streams (bug 6221), and real ones crawl (6220). It needs only frames that were held, so the fetch's result need not count |
| `test_the_rig_loses_no_frame_of_a_tap_that_catches_up…` (new) | | **May fail,** seldom. It and the last allow no lost frame, and bug 6223's cause is not shown |
| `test_a_tap_finds_a_witness_though_the_warden_is_dead…` (new) | | **May fail.** It starts a second lab with a warden, and one such start in ten failed on crowded cores (bug 6121) |
| `test_a_lost_answer_that_the_system_calls_a_denial_is_asked_again` | Unchanged | **May fail.** It still awaits a query with no program asking, as a neighbour did when it failed. It is also the last test that a client searches unasked |
| `test_a_request_is_sent_though_its_program_wants_no_answer` | One try, not five | Stricter. **May fail** if the whole machine stalls for 0.5 s |
| `test_drain.py` (new) | | **May fail,** seldom. A refusal needs a flow within the 3 s that `drain` looks, and the only user fetches one page at a time |
| `OutageTest.*`, `EachOutage.*` (new) | | They wait in real time, with margins of 4 s or more. They need Linux 6.15, so 6.18 and 7.3 will do. Older tests already use nftables' `egress` and `numgen` |
| The back-off of `afe6f35c` (bug 6180) | The client changed until two unchanged tests passed again | **A sound rule, with constants that were chosen by hand.** No rule names a seed or a test's load, and each of the three causes stands by itself. On independent draws, "18 of 24, until under 12" is on for 0% of flows when 30% are plain, 1% at 44%, 20% at 55% and 99.9% at 80%. That agrees with the older limit of 55%. But 5 failures in 80 against 2 is too few to show a gain, and the 80 were not fresh. Only the third rule has a staged test. The run of three and the crowded relay's rule rest on the seeds |
| `AnyUser.ACrowdedRelays*`, `AnyUser.ItMakesUp*`, `CrowdedUser.IsRefused*` | Unchanged | They repeat exactly. By their author's count 2.5, 2.5 and 10% of other seeds fail, so any change of the client's draws may fail one. What is left of 6180 has no open bug |
| Three tests of the search for a NAT64 | A program asks while they await the first query | As strict in what they are named for |
| `test_nor_is_one_whose_forwarder_needs_several_bytes_to_learn_that` | The kernel resets the fifth byte | As strict |
| `test_a_hundred_runs_leave_nothing_behind` | 300 bytes a run and 5 KB a thread, without spare stacks and malloc's caches | Stricter: at most 75 KB, not 200. Goroutines still count |
| `test_counts.py`, `test_busy_decoy.py` | Objects are back with their bound of 2; stored profiles | Stricter; as strict |
| `SlowListener.TellsItsRelay…`, `Warden.MovesTheRoutesOfATapThatIsDrainedAndResumed` | 3 s on eight seeds; 3 and 10 s | Stricter. The drain is 3 s shorter, and its limit 5 s |
| `ItsFinOutlastsTheLongestOutageThoughItIsClosed` | Three outages are played, where an option was read | Stricter |
| The judge's test of bug 3962 | It now demands that the judge object | Stricter. The leak is an expected failure in the simulator |
| `test_a_stream_goes_with_its_program…` | No error until the destination writes | Follows bug 5003. The stream must still go |
| `AUserWhoHasGoneLeavesTheMemory…`, `TheLongestAbsentGoFirst…` | Uploads no longer give way | Follows bug 6200. The old input has its own test, in 5 MB |
| `session_fixture.hpp`, two tests of desertion | Records count as delivered; only a whole one is contact | Follows bug 5005. The limits are the same |
| `OneThatLeavesSoonHasItsRelayTold`, two mock relays | A stop ends as a lost tunnel; mocks close the streams of a client that has left | Follows bugs 5208 and 3300 |
| `ASocketHasOneAssociation…` | 299 and 301 s, not 100 and 200 | Follows bug 6034, and is tighter |
| `CallsABundleDamagedOnlyOnceItHasReadIt` | A damaged one is replaced | Follows bug 5905. It demands a new confirmation and a new pin |
| Two tests' made-up `decoys` files | They begin with the format's byte | Follows bug 5201 |
| The browsers' leak tests, the launcher's, and Windows' | Settings come from `browser-settings.txt`; JSON is compared parsed | As strict |
| `ListsASiteThatOnlyASurveyHadUnlisted`, two tests in `test_in_force.py` | A merge keeps an unfit site out, and another folder's relay in | Follows bugs 6045 and 6049 |
| Three removals of relays | They have `--force`; a fourth relay moved to loopback | Follows bug 3470. The fourth still kills a removal without it |
| `source_filter` and NATs in `test_in_force.py`, `test_released.py`, `test_nats.py`, `way_out_test.cpp`, `lab/fleet.py` | A missing statement is the safe answer | Follows bug 6141. The stored files may differ by exactly two lines |
| `TestAnUpgrade` | The other version is 0.5.0, not 9.6.0; only `stderr` is searched | As strict: the question goes there |
| `test_a_clock_that_is_far_behind_signs_no_expired_bundle` | A warning, and the expiry is kept | Follows bug 5309 |
| `test_alerts.py` | Samples every 61 s; more cases | Stricter (bug 5701) |
| `test_a_link_that_the_hook_had_closed_stays_closed` | States and switches are compared, not the whole file | Follows the hook's new file (bug 5700). Real BIRDs now try the upgrade too |
| `test_a_session_that_bird_lacks…` | Two real BIRDs | As strict, though the hook no longer starts in that state |
| `test_direct.py`, `test_whole_device.py`, `bundle()` in the relay's tests | A wider rule, one more client, a pointer | As strict |
| The simulator's hook | It waits before a take-back by hand, can stall, and is redialled at once after hanging up | Follows bug 5102, and the real warden. A link is excused from a later time. The new fault shifts the draws of wardens' seeds |
| The model of the warden | Three more safeguards, each tried when off | Stricter |
| The promise check | Two more parts, last; `bench relay` counts more lost frames | Stricter. No other part's seed moves |
| Stalls and distances in the lab, the simulator and `bench design_load` | New options, off by default | As strict: the defaults draw as before |
| `tests/run.sh`, `on_kernel.sh` | Skips are named | As strict: each stage's failure still counts |
