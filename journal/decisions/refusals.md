# The operator's "no" is one log that only grows

Subject: Running a station

## The problem

Five kinds of "no" were stored in five ways, and each had its own rule for a merge of two folders.

| The "no" | Was kept in | In a merge |
|---|---|---|
| A removed node, a replaced backplane key | Two sets in the state | Union |
| An opt-out | The fleet file, and a side file with the id of a state that had it | Union, less those that a heuristic took for taken back |
| An ended consent | The site's record, and the state | Kept only if the site was not listed ([2040](../bugs/fixed/2040-recover-revives-a-consent.md)) |
| A site unlisted by hand | A flag in its record | Lost, and the site listed again |
| A removed site | Nowhere | Lost, and the site listed again |

All of it lay amid file and network calls, so a rule could be tested only with running nodes, at seconds for each case.

## The options

| Option | Verdict |
|---|---|
| Delete the one condition that lost the consent | Not enough. The next change erased the end again, since the chosen branch's record still had the consent. It also acted only once the other branch's node was heard again. |
| Plain sets, merged by union, with no change of format | An opt-out can be taken back, and a consent renewed. A set cannot tell "never heard of it" from "took it back", so any branch that had merely kept an old "no" would bring it back. |
| The side file's way for all kinds: the id of the first state that had it | The id is made from the state's text, so it cannot be in that text. A side file does not reach the nodes. |
| **A log in which each "no" has a random mark, and taking back notes the marks that it knew** | Kept. It is an observed-remove set. A merge is a union, and a "no" stands unless somebody who knew of it has taken it back. |

Only the first two need no new field in `state.txt`. Nodes read just that file's first line, so they are not affected.

## The rules

`src/changes/` has them, with no I/O.

- `note_refusals` finds what a change refuses or takes back by comparing the fleet in force with the proposed one. So a command and an edit by hand count alike.
- `enforce` makes a fleet file say what the log does. A change and `recover` both call it.
- A site's record says what the site has consented to, and only the log says that this has ended. `read_record` puts the two together, and `admit` decides in one pass which profile may be listed.
- `merge_branches` and `Union` join two branches' nodes, keys and decoys.
- `migration.cpp` is the one reader of older states and records. What it finds gets a fixed mark, so that all copies of a folder agree.
- An opt-out also gets a mark made from its table. A backup that has no state then still merges rightly, since a site that is listed again has a new date.

## What changed for operators

A site that one branch had removed or unlisted used to be listed again if the other branch still had it, "since users may depend on it". It now stays unlisted, with its profiles, unless that branch listed it again knowingly.
The reason for a removal may be that users stand out there, and safety outranks service. Six tests had used a removal only to give the other branch a site of its own; that branch now adds one.

## What it costs

An opt-out that an earlier release took back left no trace. If a parted folder of that time still has it, it returns, and `recover` names it. Before, the side file caught most such cases and lost a real opt-out in others ([1450](../bugs/fixed/1450-recover-loses-opt-outs-and-profiles.md)).

What asks nodes or files as it goes stays in the command: which relays are still unheard, whether a node may leave or move, and the history of profiles.
