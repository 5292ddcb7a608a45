# Bug 5101: with its warden dead, a station was worse off than with none (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The warden was killed, the relays were restarted, and a tap rebooted. It was not ready for 259 s, and ordinary connections stalled. With no warden it was ready at once.

**Cause.** A tap is a witness only if the warden or half of the relays vouch for it. A relay forgot the warden's last word when it restarted, and then rightly vouched for nobody.

**Fix.** The first shard keeps that word in a mapped file under `/run`. It records a doubt before it reports it to the warden, so a restarted relay is like one that was only cut off from the warden.

On a disk, the write could stall the shard just as a tap is lost, and a power cut could bring an older word back. To learn the word from the taps would have changed the backplane's messages, and covered only one restart at a time.

**What is left.** A reboot of a relay's machine still loses the word. That matters only if over half of them reboot within 270 s while the warden is down, which is [bug 6121](../open/6121-no-witness-without-any-word.md).
A relay that runs for a while without the folder, as an older release does, leaves an outdated word in it. That would count only if the warden were also out of reach at its next start.

**Cost.** 64 KB under `/run` for each relay, and three lines in its unit, which were not tried under a running systemd.

**Test.** `Warden.WhenDeadLeavesItsWordWithRelaysThatRestart`, the story `DoubtIsKept`, and `test_a_tap_finds_a_witness_though_the_warden_is_dead_and_the_relays_have_restarted`.
