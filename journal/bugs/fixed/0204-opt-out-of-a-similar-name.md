# Bug 204: an opt-out under a similar name was reported as done

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as exit 0 and no word from `decoy opt-out www.HOST`, while HOST stayed in use.

**Cause.** Since a site can opt out before it is listed, any name is taken.

**Fix.** The opt-out is recorded, but the command exits with 1 and names each decoy above or below that name, `www.` aside. It does not unlist them, since
they may have other owners. It also says when no decoy has the name, which shows a typing error.

**Test.** `tests/operator/test_refractctl.py`: `test_an_opt_out_fails_while_its_site_may_be_listed_under_another_name`.
