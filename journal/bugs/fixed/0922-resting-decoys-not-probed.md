# Bug 922: a client in doubt never tried a decoy that was resting

**Found by** a tester (a model), on the running programs.

**How it showed.** Routes moved, so that the two decoys in use left the taps, and one that had failed before came onto them. Six of six users sent 45 probes to the first two and none to the third, and lost their chats.

**Cause.** Probes went only to decoys whose rest was over, or ended first. Failures in doubt earn no rest, so the decoys that had stopped working stayed first for good.

**Fix.** After 3 s of doubt, probes take no notice of rests. Decoys that have worked get every other turn, and give theirs up if none of them can be played.
Any 45 s of silence now raises the doubt too, so a censor who blocks the decoys in use has the same effect as a route that moves.

**Cost.** A decoy on an untapped route gets a plain visit in its turn, for as long as the doubt lasts.

**Test.** `ClientTest.ARelayInDoubtIsSoughtByADecoyThatRests`.
