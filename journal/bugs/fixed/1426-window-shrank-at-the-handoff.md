# Bug 1426: the window could shrink at a handoff (fixed)

**Found by** the promise check, on one flow of seed 260553, once listed as K19. No capture was kept, so this cause is staged, and not proved to be that flow's.

**How it showed.** The right edge of the relay's first window lay behind the decoy's last. Linux never does that.

**Cause.** A relay orders the decoy's packets by their times, and goes on from the last one's window. Packets that leave together are microseconds apart, and a pong between two copies can move the gate's clock offset by more, above all on a busy machine, as that run's was. A path that reorders does the same. The IP ID was guarded against this, and the window was not.

**Fix.** A packet whose edge lies behind an earlier one's is taken to have that one's window.

**Cost.** None.

**Test.** `HandoffPoint.TheWindowDoesNotShrinkThoughTheDecoysPacketsSeemOutOfOrder`, in which it shrank by 5,000 bytes.
