# Bug 987: a listed profile of 0.4.0 was refused once it was probed

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** in the upgrade to 0.5.0, which asks for that probe. If the file was probed in place, every later change was refused.

**Cause.** A profile of 0.4.0 lacks the learner's verdict, which was excused only while it kept its id. A probe changes the id.

**Fix.** It is also excused if it differs from the listed one only as a probe makes it: in the server's habits and limits, and in the visits withheld.
Excusing any probed profile in place of one without a verdict would be simpler, but would let in visits that nobody has judged.

**Test.** `tests/lab/survey/test_survey.py`: `test_a_listed_profile_of_an_earlier_release_can_be_probed`.
