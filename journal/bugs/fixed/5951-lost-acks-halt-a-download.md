# Bug 5951: lost acknowledgements halt a download (fixed)

**Found by** a tester (a model) of 3222be88.

**How it showed.** In mid-download the uplink faded for 0.8 s, and then the router forgot its connections. About 4 MB more arrived, and then nothing for 10 to over 65 s. The client said `connected`.

**Causes.**

- An acknowledgement was written four times and then dropped, though all four records could lie in dead flows. The relay's buffer filled behind bytes that the client had, so it announced nothing, and the client bought no room for them to be sent again.
- After an outage of over 30 s the relay had forgotten which bytes each flow had carried, so even an acknowledgement that came freed nothing.
- Six handshakes that the cut had caught kept their decoy from getting a flow for 30 s. That, or [bug 5950](5950-lost-flows-shun-good-decoys.md), would explain the tester's two stalls with megabytes awaited. Both show in the rehearsal; which the tester met is not known.

**Fix.** The ledger follows the first record that carries each acknowledgement, and owes it again if that record seems lost. A relay's memory of frames stands still while it fills no record. A handshake that fell silent together with a refracted flow gives way after 4 s, as an unanswered SYN does.
The wire is unchanged. See [verdicts.md](../../decisions/verdicts.md).

**Cost.** None that shows in the model of pages. Each flow's record in a ledger has 48 bytes more.

**Tests.** `LostAcks.*` for the first two causes, and `CutFlows.HandshakesThatDiedWithThemGiveWay` for the third.
`CutFlows.ADownloadGoesOn*` plays the tester's fault. It fails on 3222be88, but passes with only the ledger's fix taken out, so there the other causes decide.
