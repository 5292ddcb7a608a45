# Refusing before degrading

Subject: Faults and overload

[Seats](seats.md) have since replaced the rules for newcomers and heavy users below.

## Problem

Overload had been tested only with `max_tunnels`, a limit that nobody reaches by accident. Reading the code for what else runs out showed that
nothing bounded memory: send buffers had a shared limit, but each of a tunnel's 512 streams could hold 64 KB beside it, and credit and bytes in
flight were not counted. `./run bench overload` now sends a crowd at each of time, flows and memory.

## Counting memory

| Option | |
|---|---|
| Read the process's resident size | It does not fall when memory is freed, so a shard would go on refusing; and the cores could not be tested in virtual time |
| Ask the allocator | `mallinfo2` walks its free lists, between two packets |
| **Count what is held or promised** | Deterministic, and it includes credit before the bytes come. The process was within a fifth of the count at 100 to 300 MB, and up to 5 MB larger in small runs |

## What the crowd showed

| Rule | Result | Change |
|---|---|---|
| Refuse new users at 80% of a limit, and heavy users' flows at 90% | 24 users were let in on 200 flows, and the first users' pages took 2.7 times as long. A refused client backs off, and the lull passed for room | No new user for 5 s after such a refusal |
| The same | A crowd that comes within a second is all in before its load shows | Each new tunnel counts as a mean one for 2 s |
| Buffers shrink as memory fills to 50%; new users are refused at 80% | Memory stayed at 45%, so nobody was refused for it. 30 users were let in on 16 MB, and a download took 18 s in place of 6, in a lab that was short of cores too | Buffers may fill 75%, and new users are refused at 50% |

Time is forecast only as if a shard had 64 tunnels or more. With a few, each wakes the shard for itself alone, so their mean cost is far too high.

## Running out of time in a lab

The lab's links, users and servers cost several times what the relay does. On 12 cores a relay carried 53 of 120 users at 79% load, and its first
users were 15% slower. With 240 heavier users the lab gave way first: the relay was half idle, and 5,000 plain connections got no answer from their
decoy. So the benchmark takes the relay from the sanitizer build for this limit, which stands for a much slower machine.

## After the refusal

Three or four admitted users in a run never got their download. Each had been refused on every decoy, had put them all to rest for a minute or more,
and was then let in through the event stream, which carries almost nothing. A client that finds a station again now forgets all decoys' failures.
