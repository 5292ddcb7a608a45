# Bug 4011: an upload takes about a tenth more wire than with 5b999a08 (open)

**Found by** [timing the two versions](../../runs/three-versions.md#transfers). Uploads of 10 MB took 1.65 to 1.86 wire bytes for each useful one, against 1.47 to 1.74, and more in five pairs of six.
Their rate was about the same. The target is 1.6.

**Cause.** Not traced.

**Test.** None. `./run bench pages --beds symmetric --only bulk` reports the target as missed.
