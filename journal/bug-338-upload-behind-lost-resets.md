# Bug 338: the decoy was heard on an upload when the owner's notice and its resets were lost (narrowed)

**Found by** a developer (a model), by reading, after [bug 329](bug-329-upload-outran-the-silencing.md). Another then showed it on the running programs.

**How it showed.** On split routes, the owner's notices to the client's tap were lost, and so was every RST to a decoy. Each upload lost one packet.
The decoy's acknowledgement, alert or reset reached the client on 44 of 357 flows that were taken over.

**Cause.** A tap that has only the watch forwards the upload, and the decoy still has its socket. Taps knew that socket only by an acknowledgement within 128 KiB of the flow's start, and passed any other as a later connection's.

**Fix.** Beyond 128 KiB a tap goes by both of the packet's numbers, as it did for expired entries. The decoy's own must fit, and the acknowledgement must be one that the client can have drawn:
up to 576 KiB, at the gate up to 512 KiB beyond the owner's, and never over 64 KiB past the client's FIN. The same run then had 0 of 536.

**What lost.** A bound of 4 MiB at every tap failed `AClosedEntryNeverEatsANewConnection`, whose new connection starts a million bytes on.
On paper, a watching tap could keep one byte of the upload from the decoy. That stalls a plain upload for as long as that tap is cut off, which takes only one fault.

**Cost.** A later connection whose client starts up to 576 KiB on is taken for the old one if the decoy's number fits too, or if the tap does not know that number. By Linux's clock that is 38 ms after the old SYN, where it was 8.
With random initial numbers it is at most one reuse of the ports in 7,000, where it was one in 33,000. The layout of the tap's state changes.

**What is left.** A decoy that reads on after a record that it cannot open may hear more. It is then heard if its way back moves to another tap, or its flow has only a remnant.
By reading, so it is at the gate if it gets over 512 KiB ahead of the owner. No RST need be lost for this if [the upload is paced](bug-351-paced-upload-outran-the-resets.md).

**Test.** `OldSocket.OneThatHasHeardAnUpload*` and those after it. `AnotherTapKnowsOneThatHasHeardALongUpload` is expected to fail.
