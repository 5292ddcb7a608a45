# Bug 353: a tap whose link ports were exchanged in the fleet file refused to start

**Found by** two independent testers (models). The second fix of [bug 286](0286-swapped-names-reversed-the-tap.md) caused it (736bc36).

**How it showed.** The operator drained a tap, exchanged its two link ports in the fleet file, stopped it and ran `--detach`, as the guide says. The next daemon said that a port "was the other link port" and exited.

**Cause.** Every reload wrote the file's names into the record beside the running cards' addresses, as if the cards had been renamed. After an exchange the record thus held a swap of names that had never happened.

**Fix.** The record takes the file's names only while the running cards bear them. The daemon looks whenever it saves the record, not only at a reload, since the file may be corrected before the ports are renamed.

**What lost.** To record whichever cards bear the file's names: any reload after a swap of names would then bless the reversed tap.

**Cost.** Two `ioctl` calls each time that the daemon tends its record.

**Second fix.** If the file exchanged the ports and the very next boot also swapped their names, the tap started on the cards that it had, and said nothing. That cannot be told from a file that was corrected ahead of the swap.
So the record notes an exchange that the running cards do not bear out, and the next daemon refuses both, saying what to do in each case.
A file that is exchanged while no daemon runs still passes for the correction of a swap: that is the documented remedy for bug 286, and its inputs are the same.

**Test.** `test_link_ports_exchanged_in_the_file_may_change_cards_only_if_that_was_meant`: the move, which failed, and the guard with both orders of a swap and its correction.
`test_a_swap_of_names_at_the_next_boot_does_not_undo_an_exchange_unnoticed` and `RecordOnDisk.KnowsThatItsSidesWereToChangeCards`.
