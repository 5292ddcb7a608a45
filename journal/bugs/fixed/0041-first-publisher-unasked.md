# Bug 41: with no terminal, any first publisher was pinned

**Found** by a model that read the project's docs and history for known faults.

**Showed** under the systemd unit and under Tor: the first bundle was accepted whoever had signed it, and its publisher was pinned. A censor who
hands out a bundle of its own would have had that user for good.

**Cause.** `ask_about_publisher` returned when there was nobody to ask.

**Fix.** It refuses, and says how to go on: `--publisher`, or one run in a terminal. The message leaves the bundle's own fingerprint out, since people would
paste that into the flag. A folder that has a pin works as before. The unit goes on trying every 5 s, so it comes up by itself once the pin is there.

**Cost.** A first start with no terminal now needs one step more.

**Test.** `tests/operator/test_first_publisher.py`.
