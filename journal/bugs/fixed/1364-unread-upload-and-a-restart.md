# Bug 1364: a restart loses an upload that holds up a drain (no bug)

**Found by** a tester (a model), as [bug 171](0171-hung-destination-holds-a-drain.md). It was once listed as K30.

**The control.** A program wrote 200 KB and closed, and its server began to read after 8 minutes. Through the relay it got all, and the FIN. On plain TCP it got 90 KB and a reset, since Linux had given the closed socket up.

**Verdict.** The relay keeps such bytes for longer than TCP does, and `drain` says truly that a restart would lose them. To let them give way to a drain would only lose them sooner. Nothing was changed.

**Test.** `SessionTest.AFinishedUploadOutlastsItsClientAndAnyStall`.
