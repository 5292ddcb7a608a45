# Bug 247: after `recover --from`, the chosen branch won a decoy that both had

**Found** by a model, by reading, while it fixed bug 240.

**Showed** in three ways. A decoy that the chosen folder had unlisted was unlisted everywhere, though a relay of the other gave it to users. A port that differed was the chosen
folder's, with exit status 0. And a relay of the other folder that was removed, or exported while it did not answer, took its profiles with it. Users with no other decoy were locked out.

**Cause.** The take-in changed no setting of a decoy that the folder had, and the folder knew which states were given up, but not which relays might hold them.

**Fix.** One rule: the folder takes in the union, and what has no union is lost only on the operator's word, `apply --give-up RELAY`. Two ports have none, nor has a profile that the persona cannot play.
The state names the relays that held a given-up state or did not answer, and no change may drop one, by command or by hand, until it is heard. Nor is one exported.

| Option that lost | Why |
|---|---|
| A decoy with two ports | Neither the bundle nor a 0.3.0 node can say it. |
| Keep the port that changed last | The branches' common fleet file is known only by its hash. |
| Hold back only that relay | The taps would get the other port all the same. |
| Have `relay remove` take in from the relay | It may be stolen, and could then hold up its own removal. |

The take-in also fetched each profile that the folder had, and a new decoy's twice, and wrote its copies before it could refuse. It now fetches what is lacking, once, and writes when it is through.
A change that is refused later still leaves the copies, as a refused `decoy add` does. They are named by their content and listed nowhere, so they change nothing.

**Cost.** A site that a survey had rightly unlisted is listed until the next survey. Until the operator chooses a port, no change but `stop` and `start` is made.
A relay that was never exported when `recover --from` ran may need `--give-up` before its first export. A relay that only the other folder lists is not asked.

**Tests.** In `tests/operator/test_branches.py`: `test_a_decoy_that_a_relay_gave_users_is_not_left_unlisted`, `test_the_operator_chooses_between_two_ports_of_a_decoy` and
`test_a_given_up_relay_is_neither_removed_nor_exported_unheard`.
