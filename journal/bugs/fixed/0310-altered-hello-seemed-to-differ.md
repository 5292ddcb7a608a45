# Bug 310: the probes benchmark took the mix of decoys for a reaction

**Found** by a run of `./run bench probes --seed 7101` that a model made to measure the fixes' costs.

**Showed** as a difference in `altered hello`: the server hung up first on 44 of 113 ordinary flows and on 70 of 100 refracted ones. One run of 0.3.0 had passed. It was not chance: a smaller lab gave 32 of 120 and 85 of 131.

**Cause.** The benchmark added up all decoys for this probe. The same smaller run, by decoy:

| The server hung up first | Ordinary | Refracted |
|---|---|---|
| `app` | 26 of 26 | 83 of 83 |
| `news` | 0 of 20 | 0 of 24 |
| `feed` | 0 of 38 | 0 of 4 |
| `files` | 3 of 17 | 2 of 17 |
| `photos` | 3 of 19 | 0 of 3 |

`app` asks for a second hello, finds that it is not like the first, and sends an alert. The others answer the first, and the client cannot read the answer. Captures of both classes at `app` and `news` show the same
alerts from the same side. The few at `files` and `photos` fit the share of visits that resume, where the server checks the hello against the ticket; that was the first guess for the whole difference.
Ordinary visits are spread evenly, and a client picks the decoys that suit it. A censor sees that choice in the addresses with no probe, and the probe adds nothing to it.

**Fix.** An altered hello or session id is compared decoy by decoy, as the probes of records are. The product is unchanged.

**Cost.** Each of those comparisons has fewer flows.

**Test.** `test_a_liking_for_one_decoy_is_no_reaction_to_an_altered_hello` in `tests/lab/test_probes.py`.
