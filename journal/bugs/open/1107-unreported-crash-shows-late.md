# Bug 1107: a crash that nobody can report shows only after 15 minutes

**Found by** a developer (a model), as a cost of the fix of [bug 920](../fixed/0920-silence-counted-as-death.md).

**How it showed.** A station's only relay dies and stays down. Programs with open streams get their errors after 15 minutes, where 5 s are promised and it used to take 46. They get them sooner if the relay restarts.
A killed client's destinations wait as long, unless the relay needs the room.

**Cause.** Only a relay can speak to a client. With none left every flow stays plain, just as beside a silent tap, where giving up would lose acknowledged bytes.

**Not fixed.** A shorter wait is bug 920 again. The tap knows of the crash, since the relay's kernel refuses its probes, but it has no way to tell a client. No change to the tunnel can help, since no relay is left to speak it.
The tap would have to alter a flow that stays plain, which breaks P4 and marks the user, or take it over with a relay's TCP and key.
A second relay, or a prompt restart of the only one, avoids it.

**Test.** `ClientTest.ACrashThatNoRelayCanReportShowsWithinAMinute` is expected to fail.
