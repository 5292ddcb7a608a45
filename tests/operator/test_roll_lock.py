"""What other commands may do while `roll` runs its command for a node."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lab.runtime import wait_until

RUNNING = "is still running in this folder"


def test_no_second_roll_starts_while_the_first_or_its_command_runs(ctl):
    began, go, daemon = (ctl.root / name for name in ("began", "go", "daemon"))
    # What it leaves running must not keep the lock.
    command = f"""exec >/dev/null 2>&1
        sleep 300 & echo $! >{daemon}
        echo $PPID >{began}.new; mv {began}.new {began}
        timeout 300 sh -c 'until [ -e {go} ]; do sleep 0.1; done'"""
    with ThreadPoolExecutor() as pool:
        first = pool.submit(ctl.run, "roll", command)
        try:
            wait_until(began.exists, "the command", 120)
            assert RUNNING in ctl("roll", "false", ok=False)
            assert RUNNING in ctl("resume", "tap0", ok=False)
            os.kill(int(began.read_text()), signal.SIGKILL)
            first.result()
            assert RUNNING in ctl("roll", "false", ok=False)
            go.touch()
            wait_until(lambda: "the command failed" in ctl("roll", "false", ok=False), "a roll", 60)
        finally:
            go.touch()
            os.kill(int(daemon.read_text()), signal.SIGKILL)
    ctl("resume", "tap0")


def test_an_edit_does_not_resume_a_node_while_its_command_runs(ctl):
    began, go = ctl.root / "began", ctl.root / "go"
    command = f"touch {began}; timeout 300 sh -c 'until [ -e {go} ]; do sleep 0.1; done'; false"
    ctl.run("set", "tap0", "draining", "true").check_returncode()
    with ThreadPoolExecutor() as pool:
        pool.submit(ctl.run, "roll", command)
        try:
            wait_until(began.exists, "the command", 120)
            ctl.fleet.write_text(ctl.fleet.read_text().replace("draining = true", ""))
            assert RUNNING in ctl("apply", ok=False)
        finally:
            go.touch()


def test_no_node_is_resumed_while_a_roll_awaits_the_restart_that_it_ordered(ctl):
    ctl.run("set", "tap0", "draining", "true").check_returncode()
    note = ctl.folder / ".roll"
    with subprocess.Popen(ctl.command("roll", f"touch {ctl.root / 'ordered'}"), cwd=ctl.folder,
                          start_new_session=True) as roll:
        try:
            wait_until((ctl.root / "ordered").exists, "the command", 120)
            for _ in range(5):
                time.sleep(0.3)
                assert RUNNING in ctl("resume", "tap0", ok=False), note.read_text()
        finally:
            os.killpg(roll.pid, signal.SIGKILL)


def as_if_restarted_since(note):
    note.write_text(note.read_text().replace('"tap0":["', '"tap0":["an earlier run '))


def test_an_old_note_passes_over_no_node(ctl):
    # It kills the first roll, whose note then stands as if the command had worked.
    command = f"mkdir {ctl.root / 'once'} && kill -9 $PPID; false"
    assert "Restarting tap0" in ctl.run("roll", command).stdout
    note = ctl.folder / ".roll"
    as_if_restarted_since(note)
    assert "Already restarted by this command: tap0" in ctl("roll", "--wait=1", command, ok=False)
    os.utime(note, (0, 0))
    assert "Restarting tap0" in ctl("roll", command, ok=False)


def test_a_restart_after_a_failed_command_is_no_upgrade(ctl):
    for _ in range(2):
        assert "Restarting tap0" in ctl("roll", "--wait=1", "false", ok=False)
        as_if_restarted_since(ctl.folder / ".roll")
