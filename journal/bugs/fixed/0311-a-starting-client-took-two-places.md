# Bug 311: a starting client still took two places

**Found** by an independent tester (a model) that tried to break the fix of bug 48.

**Showed** in the standard lab with no fault: 9 of 12 new users took two of the relay's tunnels. The spare one holds its place for 50 s. With only the decoy `files`, none did.

**Cause.** The client waited for a try's greeting for four round trips from its SYN. A plain handshake and a request take three, and a server that asks for a second hello, as `app` does, takes the fourth. The wait also ended at the relay's first record, though a greeting may span several.

**Fix.** The wait lasts until the greeting, a setback, or three round trips without progress, and eight in all. A try that hears nothing after it has connected is waited for as long as before.

**Cost.** Where a first try gets on and then stalls, the second starts up to four round trips later.

**Limits.** A try that has not connected by the time the next is due, or whose greeting is later than that, still leaves a spare tunnel. So may a search through a long list.

**Test.** `Client.TakesOneTooWhereAHandshakeNeedsAnotherRoundTrip`.
