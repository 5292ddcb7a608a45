# A relay's memory limit follows its machine

Subject: Faults and overload

## Problem

`max_megabytes` is 8,192 by default, and the sizing guide named a machine of 1 GB. The kernel would end such a relay long before it rationed, and every stream on it would be lost ([bug 1471](../bugs/open/1471-a-relays-memory-is-not-all-counted.md)).

## Options

| Option | Verdict |
|---|---|
| A lower default | Wrong for every other size, and a fleet file cannot know the profiles' size. Not built |
| Follow the resident size, or `MemAvailable` | The allocator keeps freed memory for a minute, and pools keep their peak. Fewer turns would not relieve that. Not built |
| Count the kernel's socket buffers | A download that waits for its turn fills its socket. So fewer turns would raise the pressure. Not built |
| Count only what streams hold, not what they may | An idle stream would cost 2 KB and not 66. But its client may send 32 KB without asking, so this is no bound. Not built |
| **Three quarters of the machine, less 128 MB and the profiles** | Chosen. It is worked out at each start and reload |

The profiles' size is what the thread that loads them holds. During a reload that includes those which are about to go.

## Measured

Ten users each opened 1,400 downloads of 2 MB through a relay that was told, by its `/proc/meminfo`, that it had 512 MB. Each row is one run on two busy cores.

| | Limit | Streams | Resident |
|---|---|---|---|
| Before | 8,192 MB | 12,375, and rising when the run was ended | 568 MB |
| After | 250 MB | 3,500, with rationing | 218 MB |

Another user's chat stayed open in the second, with a median echo of 0.4 s and a longest of 12.6 s. No run was made under a real limit of the kernel's.

**The price.** An idle stream counts as 66 KB, so a relay with 1 GB now rations at about 5,000 streams, where it used to go on in the hope that most stay idle. The guide therefore plans 4 GB. A small machine also touches fewer huge pages in advance.
