# Bug 53: one odd ordinary flow hid a fixed tell

**Found** by a run of `.ci/run` on a busy machine.

**Showed** once, as a failure of `test_a_planted_flaw_is_a_fixed_tell[IP ID jump]`: the flaw was found by `ip_id_step`, but not by `ip_id_jumps`.

**Cause.** `tells.find_fixed` called a value usual if any one ordinary flow had it. A packet that is lost before the capture gives an ordinary flow one
jump, and then the planted jump of every suspect is usual. The failing capture was not kept, so this cause is inferred; made-up features reproduce the miss.
The same blindness would have hidden a real tell from `test_refracted_flows_have_no_fixed_tell`.

**Fix.** The usual values are the commonest one, two or three, provided that nine ordinary flows in ten have them. Whatever the old rule found, the new one finds.

**Test.** `test_an_odd_ordinary_flow_hides_no_fixed_tell` in `tests/lab/test_classifier_models.py`.
