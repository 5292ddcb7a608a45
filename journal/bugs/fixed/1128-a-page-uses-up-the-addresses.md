# Bug 1128: a page could use up the device's addresses

**Found** by a model, while choosing [addresses for names](../../decisions/whole-device.md#addresses-for-names). After about a day of a thousand invented names a second, every new name fails, until the user deletes the count and restarts the machine.

**Cause.** No address is given twice, and each lookup of a new name takes one, though no program connects to it.

**Fix.** The range's last quarter is rationed to one address a second, of which 65,536 can be saved up. A page would have to stay open for 388 days, or 220 if the client is restarted daily.
No more is possible: the range is finite, and to begin it again could connect a program that has kept an address to another site.

A ration from the start would let a page starve other programs within a minute. A share for each domain would not help, since a page can invent domains too.

**Cost.** In that quarter, such a page takes the others' share for as long as it is open.

**Test.** `Names.APageCannotUseUpTheAddresses`. It starts near the range's end, and asks a second after the page has stopped.
