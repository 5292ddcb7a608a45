# Bug 1054: `decoy add` listed a site that `decoy check` refuses

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as status 0 and no warning for a site whose only address set no DF. Its flows would have stayed plain.

**Cause.** Listing tried only an address's congestion control. Every such trial also left a note in `passed/`, even in `profile probe`, or in a check or survey that went on to refuse the site.

**Fix.** Listing makes the survey's check of each address that has no note, and refuses a site that sets DF at none. Only a whole check leaves a note.

**Cost.** Five more handshakes with each new address. `decoy add` now contacts the site even after `profile probe`. It assumes relays 1 ms away; with nearer ones, run `decoy check --relay-ms` first.
A note says nothing of DF. So an address without it, which passed beside one with it, can later be listed alone. Notes of earlier releases still count.

**Test.** `tests/lab/survey/test_survey_probes.py`: `test_no_way_lists_a_site_that_sets_df_at_no_address`.
