# Bug 338: the decoy was heard on an upload when the owner's notice and its resets were lost (narrowed)

**Found by** a developer (a model), by reading, after [bug 329](../fixed/0329-upload-outran-the-silencing.md). Another then showed it on the running programs.

**How it showed.** On split routes, the owner's notices to the client's tap were lost, and so was every RST to a decoy. Each upload lost one packet.
The decoy's acknowledgement, alert or reset reached the client on 44 of 357 flows that were taken over.

**Cause.** A tap that has only the watch forwards the upload, and the decoy still has its socket. Taps knew that socket only by an acknowledgement within 128 KiB of the flow's start, and passed any other as a later connection's.

**Fix.** Beyond 128 KiB a tap goes by both of the packet's numbers, as it did for expired entries. The decoy's own must fit, and the acknowledgement must be one that the client can have drawn:
up to 576 KiB, at the gate up to 512 KiB beyond the owner's, and never over 64 KiB past the client's FIN. The same run then had 0 of 536.

**What lost.** A bound of 4 MiB at every tap failed `AClosedEntryNeverEatsANewConnection`, whose new connection starts a million bytes on.
On paper, a watching tap could keep one byte of the upload from the decoy. That stalls a plain upload for as long as that tap is cut off, which takes only one fault.

**Cost.** A later connection whose client starts up to 576 KiB on is taken for the old one if the decoy's number fits too, or if the tap does not know that number. By Linux's clock that is 38 ms after the old SYN, where it was 8.
With random initial numbers it is at most one reuse of the ports in 7,000, where it was one in 33,000. The layout of the tap's state changes.

**A second fix,** for a decoy that reads on after a record that it cannot open. No RST need be lost for that if [the upload is paced](../fixed/0351-paced-upload-outran-the-resets.md). Each tap now goes by what it knows:

| The tap | Silences an acknowledgement |
|---|---|
| The gate | Up to twice the owner's, and 512 KiB. A flight grows by no more than has been acknowledged. |
| One with the owner's notice, or a remnant | Up to 256 MiB, if the decoy's own number is within 256 KiB of the flow's. A later connection moves both. |
| One with only the watch, which let the upload through | Up to the last byte that it let through |

None of those holds once a tap has seen [another connection's SYN-ACK](1382-reused-ports-at-another-tap.md). If none has, one such connection in 130,000 more is taken for the old one. No server that was tried reads so far, so this is tested only on single taps.

**What is left.** The way back moves onto a third tap, which has missed the owner's notice too. It knows neither number, so the packet is to it that of any later connection. To hold all of those back would break P3 at every tap that is cut off behind a watch.

**Test.** `OldSocket.OneThatHasHeardAnUpload*` and those after it. `SoDoesAThirdTapThatHasOnlyTheWatchToo` is expected to fail.
