# What final errors and queued paths cost a shard

Subject: Scale, and versions compared

Did the fixes between 5b999a08 and ca4b422b cost a shard any pages? **These runs show no cost**, but they could not show one of a few percent.

Each commit ran `REFRACT_GUIDED= ./run bench relay --only pages --taps 2 --rates 26 --seed 640917` three times, in turn and with no warm-up, on a quiet 32-core VM (AMD EPYC).
That is the plain relay, not the guided one that is shipped, with libcurl's persona on calm paths. Each commit had its own lab, and recorded its own profiles beforehand.

| Run | Commit | Pages carried a second | Median against direct | Wire | The shard's ms a page | The taps' | Failed | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|---|
| 1 | 5b999a08 | 25.3 | 1.85 | 1.88 | 34.9 | 38.0 | 0 | 39 |
| 2 | ca4b422b | 25.1 | 1.86 | 1.87 | 36.0 | 39.3 | 0 | 93 |
| 3 | 5b999a08 | 13.2 | 8.11 | 2.19 | 66.3 | 105.1 | 1 | 513 |
| 4 | ca4b422b | 25.0 | 1.87 | 1.87 | 36.6 | 40.5 | 0 | 81 |
| 5 | 5b999a08 | 24.9 | 1.81 | 1.85 | 32.9 | 37.4 | 0 | 72 |
| 6 | ca4b422b | 25.3 | 1.82 | 1.89 | 32.6 | 34.9 | 0 | 57 |

In run 3 the host withheld about seven cores, the links ran up to 16 ms late, and 15.9% of flows stayed plain. No other run had plain flows (0.0%). It is no evidence against the older commit.

Without it, a page cost the shard 32.9 to 34.9 ms before and 32.6 to 36.6 after. The later commit's median, 36.0, lies above both earlier runs, and its best run below both.
The shard was 82 to 92% busy. Only this one rate was offered, so the rate that fills a shard was not measured.
