# Bug 293: a gate that rebooted forgot decoys that it was still silencing

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** The decoys never got their RSTs, behind a firewall or by [bug 35](0035-reset-under-mpls.md). The gate rebooted 15 s after the last download, and was ready at once.
The decoy's data then passed the censor on 70 of 98 refracted flows, though the other tap had run throughout.

**Cause.** Only the tap that silences a try extends its entry. The other tap's had expired after 10 s, and only live entries were copied. So the one tap that needed the entry was the one that could not get it back.

**Fix.** A tap that catches up is also sent the expired entries of flows that were taken over and are under 270 s old. Such a copy makes an expired entry, which only the decoy's old socket revives,
and which is passed on in turn when the next tap reboots. With no room it leaves a remnant, so it never keeps a tap from being ready.
An expired entry's place can be given away while the daemon reads it, so a copy is sent only if the entry was the same before and after.

**Options that lost,** on paper.

- To send them as they were described for inquiries, which makes live entries. Up to 27 times `max_flows` would then fill the table, and divert later connections on the same ports.
- To keep all of them as remnants is simpler, but a remnant has no addresses and cannot be copied on. A reboot of each tap in turn would forget the flow.
- To copy entries of any age would send the whole table at each reboot, while the tap holds ordinary flows back.

**Cost.** A tap that catches up is sent up to 270 s of its group's handoffs, not 10 s and the open flows. Each other tap sends at most 32,000 to 512,000 a second, by the size of the fleet. So at 1,000 handoffs a second it is
ready after 0.5 to 8 s at best, by that sum. Until then its link stays down, or it holds back older connections to listed decoys. The data path of a frame is unchanged.

**What is left** is part of [bug 32](../open/0032-decoy-outlives-entry.md), whose later fix copies entries for 20 minutes.

**Test.** `ExpiredCopies.*`.
