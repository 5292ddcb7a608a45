# Corner cases of the state and of a tap's record

Subject: Running a station

[formats.md](../../docs/reference/formats.md#state-and-switch) has the layouts. These rules say how the files are used after something has gone wrong. The [log of refusals](refusals.md) has since replaced `.opt-outs`.

## States that were given up

A change that meets a relay in a `given_up` state takes in its decoys, addresses, profiles and opt-outs, and strikes the id off. Until then the relay is sent no change.
From a tap in such a state it takes in the opt-outs. A relay in `unheard` can be neither removed nor exported.

`former` covers sites that were removed or have opted out, newest profile first. `starters` also covers sites that were learned anew. A folder with no state or switch gets them with its next change.

## Interrupted changes

If neither the fleet file nor its last sent copy, `.fleet.sent`, has the hash in `files`, the state is not this folder's, and no change is sent. While a change replaces the state and then that copy, `.fleet.replaced` holds the old copy's hash, which then does as well.

`.opt-outs` stays in the operator's folder, and has a line `HOST ID` for each opt-out that was sent, with a state that had it. `recover` takes an opt-out for withdrawn if the recovered state descends from that one and lacks it.

While a change deletes files, `.deletions` holds the hash of the old fleet file and a line for each: a mark of what the new fleet file says of its node or site, and its name. If it is left behind and the fleet file has changed, the next command but `stop` deletes those whose mark fits.

## A tap's record

The daemon does not start if a port's name has gone to the other card, nor after `port exchange` if each side would keep its card.
A running daemon puts the file back within a second if it is deleted or changed. If the file cannot be written, the tap logs that, tries again, and does not take itself for new.
