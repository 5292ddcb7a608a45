# Bug 1433: handoffs went on 6 and 8 s after a tap's outage began (ended with leases)

**Found by** a tester (a model), in the [final check of 0.5.0](../../runs/final-check-of-050.md), once listed as K44.

**How it showed.** With leases, handoffs were to go on about 2 s after a tap fell silent. After two of five outages it took 6 and 8 s.

**Cause.** Not traced. No tap is left out any more, so that wait does not exist. What remains is the time from the tap's return to a handoff. In the simulator, with `--faults none --outage power-tap --busy 12` and `long-cut-tap`, that is 0.1 to 0.6 s on seeds 1 to 16.

**Fallbacks with sound taps** were listed with it: about 4%, against a goal of 2%. The two checks that shared their cores had that, and the one that had them alone 0.8 to 1.6%. A starved relay claims too late, so that is the likely cause.

**Test.** `SilentTap.HandoffsGoOnWithinTwoSecondsOfItsReturn`.
