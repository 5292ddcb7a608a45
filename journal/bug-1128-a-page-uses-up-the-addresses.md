# Bug 1128: a page can use up the device's addresses (open)

**Found** by a model, while choosing [addresses for names](whole-device.md#addresses-for-names). After about a day of a thousand invented names a second, every new name fails, until the user deletes the count and restarts the machine.

**Cause.** No address is given twice, and each lookup of a new name takes one, though no program connects to it.

**Not fixed.** To begin the range again could connect a program that has kept an address to another site, which is worse. A limit on the rate would let the page starve other programs at once.

**Test,** expected to fail: `Names.APageCannotUseUpTheAddresses`. It starts near the range's end.
