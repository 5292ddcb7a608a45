# Bug 1523: under rationing an upload stood for 66 s (partly fixed)

**Found by** a tester (a model), on seed 776528, and once listed as K34. [Bug 820](../fixed/0820-a-tunnel-is-shut-out.md) has the record.

**Cause.** A small seat bought no room for a stream with over 16 KB waiting, so an upload waited for the turn, however far off. Its program hears nothing meanwhile.
And a decoy that has never worked rests for 4, 16 and 64 s after its first plain flows, though a crowded relay may have refused them. A small seat made no trials for room.
The tester's run fits both, and was not repeated. An earlier try in the model missed them, since it gave a turn every 30 s.

**Fix.** Once a small seat has had bytes to send for 15 s, a visit is chosen for them alone, ahead of datagrams and debts. It is paced at the seat's 20 KB a second, with pauses of 2 to 20 s. Once in 20 s it may go to a decoy that rests.

**Cost.** A user who uploads takes that much more of a crowded relay. One whose better decoys lead to no station pays for a plain visit every 20 s.

**What stays.** A decoy that has never worked, and was refused for two minutes, was tried again only 40 s after that, and just five times in all. The guess is that the working set no longer offers it.
An upload that needs over a minute at that pace is [bug 314](0314-long-wait-for-an-upload.md).

**Tests.** `UploadInLine.ArrivesWithin*`. `.GoesOnThough*` is expected to fail.
