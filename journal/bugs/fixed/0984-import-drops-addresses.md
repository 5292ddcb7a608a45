# Bug 984: `decoy import` dropped addresses, and exited with 0

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** for a list with one address on a line, as DNS tools write it. IPv4 users got no page. An address in brackets was dropped too.

**Cause.** Each line set a site's addresses anew. A word counted as a mistyped address only if it began like one.

**Fix.** A site gets the addresses of all its lines. Brackets, bars, and pasted quotes and spaces part words. A word with the like of an address anywhere in it must be one, and two sites on a line are refused.
A `#` in a quoted cell begins no comment, and headings before the first site are passed over.

**Cost.** A remark such as `nginx/1.22.1` is refused, with its line.

**Test.** `tests/operator/test_refractctl.py`: `test_a_decoy_list_loses_no_address`, `test_a_decoy_list_names_the_line_of_what_it_would_lose`.
