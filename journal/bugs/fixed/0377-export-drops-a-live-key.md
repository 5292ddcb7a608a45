# Bug 377: `export` took a live station key out of a node's folder

**Found** by an independent tester (a model) of the operator's tools, by reading.

**Showed** after a key was taken out of `keys` in `fleet.toml` by hand. `apply` refused, but `export` exited with 0 and wrote a folder without that key. A node that runs from it locks the key's users out.

**Cause.** The check that only `key retire` takes a key out was a part of making a change, and an export is none.

**Fix.** Both call `require_live_keys`.

**Cost.** After a `key retire` that was killed before it wrote the state, run that again before an export.

**Test.** `tests/operator/test_refractctl.py`: `test_an_export_takes_no_live_key_out`.
