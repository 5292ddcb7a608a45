# Bug 1604: a forged SYN let an ended flow's decoy be heard (fixed, unless a forged ACK follows it)

**Found by** a tester (a model) that tried to break the taps' fixes.

**How it showed.** A user's link was out for 285 s. The censor then sent a SYN on each flow's ports, and the client's last segment again. The decoy's reset reached the censor on 15 of 16 flows, and on none without the SYN.

**Cause.** A tap took a SYN, or the SYN-ACK that it draws, as proof that the old client had gone.

**Fix.** After a SYN the entry is only *half-open*. What answers that SYN passes as before, but a segment that is surely the old client's still goes to a relay. That resets it, as a decoy with a half-open connection would.
The ports have a new connection once a segment crosses that acknowledges something and is of neither old socket, unless it is the decoy's bare ACK (bug 1944). A SYN alone still counts in two cases:

- Its number is within 320 KiB of the old client's, or among those of its last 16 MiB, and no timestamp can tell the two apart. A real connection would else be reset.
- The client had sent its FIN, and the entry lives. The owner may then answer from a TIME-WAIT that the SYN would have ended.

**An option that lost:** never to give the old client up. A censor can finish the handshake. The decoy's new socket then answers the old segment with an ACK or not at all, and a relay's reset would name the user ([bug 1760](../fixed/1760-a-replayed-handshake.md)).

**Cost.** One bit of the entry, which was padding. A censor who can steer its SYN over the client's tap, and the rest of its handshake over others, draws that reset.

**What is left.** After a forged SYN and any forged ACK, the old segment reaches the decoy, which answers just as on an ordinary flow. So it does after a SYN that crossed another tap.
On a split route the client's tap sees no SYN-ACK, so a wrong ACK and the right one are the same input, and after the right one no relay may answer.

**Test.** `OldSocket.AForgedSynLetsNoOldClient*`, `NorDoesOneWithTheSleepersOwnNumber` and `LabelledReset.TheGatePassesItThough*`. `OldSocket.NorDoesOneThatAForgedAckFollows` is expected to fail.
