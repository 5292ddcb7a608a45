# Bug 959: a stop by name left readers waiting, and dropped the second filter

**Found** by a tester (a model), with SIGTERM to all that was named `refract-device`. Another saw a stop of the block's unit drop the filter too.

**Cause.** The background processes had the script's name, and lay in its unit.

**Fix.** The [keeper](0951-down-resets-in-the-clear.md) and the holder have other names, and the keeper replaces a holder that is killed. It also aborts connections when the client has gone, as does the script's own exit. Both units kill only their main process.
To ignore SIGTERM would have held up each shutdown.

**Cost.** If the script is killed with the client, an error may take a second, and a connection that is still being made waits.

**Test.** `test_the_block_is_kept_after_a_kill_by_name`. The change to the units has not run under systemd.
