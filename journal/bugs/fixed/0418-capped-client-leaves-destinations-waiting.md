# Bug 418: at the daily cap, destinations wait up to three minutes for their error

**Found by** an independent tester (a model), on the running programs.

**How it showed.** With listening visits of two minutes, 4 of 12 destinations were told 88 to 181 s after their programs had been reset at `--daily-cap`. When the client is killed they are told after 58 s. No byte is lost or wrong.

**Cause.** At the cap the client starts no visit, so the ends of its streams may find no room. The listening visit plays to its end, and its TCP acknowledgements count as contact. The relay's 58 s start only then.

**Attempts,** each by itself, in virtual time, on 12 seeds. Without either, no relay was told, and contact went on for 18 to 23 s.

| Attempt | Result | Why it was not kept |
|---|---|---|
| Start a visit for the ends | Every relay was told | It starts a visit past the cap, which the client promises not to do. It spent 99 to 181 KB past the cap, in place of 54 to 63. |
| Leave the flows that have no room upward | Contact ended at once | Every capped user would cut short a visit that real visitors play to its end. A censor can see that, and it was not measured with the classifier. |

On paper, a reserve below the cap does not help: visits under way can spend any reserve before the ends are due. Nor can the relay tell a capped client from a quiet one.

**Fix.** The first attempt, in the form of [bug 360](0360-held-up-records-count-as-contact.md)'s farewell: at the cap the client gives up every tunnel that has streams. The cap was never exact, since visits under way may pass it by 2 MB.
The farewell's visits come out of those 2 MB, and start only if the relay still speaks after a second in which no flow had room. So the most that a user can spend is unchanged, and the manual no longer says that no visit at all starts.

**Tests.** `LongListener.AtTheDailyCap*`.
