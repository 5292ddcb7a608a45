# Bug 2180: an open page takes the whole ration of addresses (open)

**Found by** a reviewer (a model), who took out the second of rest that the fix of [bug 1128](../fixed/1128-a-page-uses-up-the-addresses.md) had put into its test. It was shown only in a unit test.

**How it shows.** Once the device's addresses are rationed, after some 33 million names or more, a page that keeps inventing names leaves none for another program's new name.

**Cause.** Each second's address goes to whoever asks first.

**Not fixed.** No fix was tried. Bug 1128's entry counted this as a cost, and says why a share for each domain would not help.

**Test,** expected to fail: `Names.AnOpenPageStarvesNoOtherProgram`.
