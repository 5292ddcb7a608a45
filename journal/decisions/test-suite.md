# A suite that fails only when the product is wrong

Subject: Testing

**Problem.** Three of five runs of CI failed, each in another lab test, and none left anything to trace it by. About 40 places start a lab, so 2.5% each is enough for that.

| Option | Result |
|---|---|
| Four labs at a time on all cores, as before | 987 s for the Python tests. Links, checkers and shards of different labs share cores at one real-time priority, and do not preempt each other |
| **Four cores for each worker, by affinity; timing rigs alone** | 529 s on 22 cores, after 46 s of rigs. The survey's tests took 510 s as one file, and were split. With two cores for each worker, on a busy machine, all passed in 946 s |
| A cpuset for each lab | Not built. Affinity is inherited by all that a lab starts, needs no cgroup, and the lab already counts its cores by it |
| Cores for the links alone in each lab | Not built. A lab uses well under one of its four cores, and its links were at most 256 µs late at p99 in the two whose summaries were read |

**Evidence.** `lab/evidence.py` keeps a test lab's logs, the censor's last headers, the links' worst lateness and the stolen time. The histogram of lateness ended at 0.26 s, which hid just the
standstills that matter, so it now goes to 8 s.

**The failure of `test_real_decoy[reboot]`.** CI had one flow of twelve with a reset that answered no segment. A reviewer (a model) had guessed at the `sleep(0.5)` after the kill. That is a real race,
and is gone, but it fails another line. What does give CI's failure is a standstill of the lab's links for over 1 s: the checker takes no older segment for a reset's cause, and the test pokes
its flows in turn, so one is hit. Stopping the link simulator for 1.1 s gave it in one of two tries, beside a `too_soon` that CI did not have. With no standstill, 1,200 flows had no tell.
That this was CI's cause is likely, not proved. The limit of 1 s stays; the test now prints the flow's packets, and the summary shows a standstill.

**Wrong guesses, while replacing sleeps with events.**
- "The ICMP error reaches the decoy" is no event: on a refracted flow it goes to the relay. A connection opened behind it is one.
- "The relay holds no flow" is none either. It failed 1 run of 10, most likely since a killed client's last packet was lost, after which a relay waits as a real server would.
- Waiting for a whole plain visit before counting handoffs passed ten times, but a reviewer (a model) found it weaker. The test now ends the clients first, and opens a connection behind each.

The sleeps that are left are a part of a scenario, a poll's pause, or a time in which something must not happen. A slow machine cannot fail a test by them.

**Found on the way.** Whole runs failed by chance twice, and each time the product was wrong: bugs [431](../bugs/fixed/0431-filter-loaded-after-the-page.md) and [432](../bugs/fixed/0432-remembered-reordering-refused-cubic.md).

**Commits that are gone.** Two branches that had failed CI were merged as one commit, 25a89be. The journal still names some of their own: 1cacc36, 4782fb5, 4db32b1, 87f84b4, 8c93a75, cb4ab3c and fa2a676.
All lay between 9f973d2 and 25a89be.

**Wine that does not start.** A client under Wine once ended at its start without a word. Of 8,000 starts with Wine's errors shown, one ended so, with "failed to map the shared user data".
Debian's `wine64` has no preloader to reserve that fixed address, so a heap that is placed at random can take it. Wine now runs under `setarch -R`. That this was the lab's failure is likely, not proved.

## Tests that could not fail

Ten expected failures were not strict, and so passed whether or not their bug showed. Sixteen seeds of the simulator guarded fixed bugs, but any change of timing moves a seed off its fault.

| Test | What became of it |
|---|---|
| Bugs 14 and 407 in a lab; 13, 1422, 1428 and 1763 by seeds; 38 in a lab | Removed. Each has a strict test that stages its cause in virtual time |
| Bug 540 | Strict. Eight runs with four users missed it in one campaign of four. With twelve users on two taps, five campaigns had 35 to 73 such flows each |
| Bug 152 | Strict. It would pass only if all twelve streams were whole in time, and on average they get under half way |
| Bug 825, and two of bug 1881 | Still not strict |
| Bug 34 | Removed. It timed the machine, which is `./run bench tap`'s job |
| Fourteen of the seeds | Removed. The file of each one's bug names the tests that stage it |
| Seeds 5000233 and 5000680 | Kept, since their causes are not known |

## Stages side by side

CI built the release, then the sanitizer build, and then ran its stages mostly in turn, in 38 minutes. Now all that only computes runs at once, and then the labs beside Wine and QEMU.
A whole run took 29.6 minutes on 32 cores, with part of the compiler's cache filled; clang-tidy ended the first half after 15. The aim was 25. With 0.6.0 and a warm cache, one took 25.4.
`./run test quick` took 85 s after a change to one file. `./run demo` took 28 core-minutes with no cache, against an aim of 25. A third of that was `refractctl`, whose commands each compiled CLI11 anew.
Its files are now compiled in five batches, and a fresh clone with no cache took 23.7 core-minutes to build, on a busy Xeon that had the packages. The demo itself then ran for 56 s on two cores.
A precompiled header of the standard library would save about 0.7 s on each of 485 files, but needs looser rules in ccache. One that also held CLI11 saved 2 to 3 s on each command's file, and cost small files a second. `-O0` for the commands saved less than the batches.
Compilers and labs still never overlap: on a virtual machine, full load made the host withhold up to 61% of the time, which no priority inside the machine can prevent.
