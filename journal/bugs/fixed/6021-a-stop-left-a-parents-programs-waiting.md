# Bug 6021: a stop left the programs of a parent's device waiting

**Found by** a tester (a model), in 0.6.0.

**How it showed.** An app stopped its client and kept the device. 4 of 4 downloading programs had no byte and no error for 90 s.

**Cause.** The listener's sockets were closed after the loop had ended, so their resets went into a device that nobody read.

**Fix.** Last of all, the device writes each program a reset with the number of its last ACK. It answers any later segment with another, until it has been quiet for 20 ms.

**Cost.** A stop takes 20 to 200 ms longer with a device.

**Test.** `test_device_parent.py`: `test_a_stop_resets_a_program_that_has_bytes_to_read`; `AStopResetsEachProgramAtTheNumberThatItExpects`
