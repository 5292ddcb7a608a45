# Bug 47: a decoy list with other columns was refused

**Found** by a reviewer (a model), by reading.

**Showed** for a list with the address first, or with a rank.

**Cause.** Columns were taken by position.

**Fix.** A word counts by its form: the first host name, and every address. A word that looks like an address and is none is still an error, so that a
typing mistake loses no address.

**Test.** `tests/operator/test_refractctl.py`: `test_a_decoy_list_may_have_its_columns_in_any_order_and_others_too`.
