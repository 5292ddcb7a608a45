"""The socket at which the warden finds the hook, and the hook's main loop."""

import logging
import re
import select
import signal
import socket
import time
from pathlib import Path

from bird_hook import Refusal
from bird_hook.router import Router
from bird_hook.survey import Survey

_LONGEST_LINE = 1024
# Between two rounds of the guard, while a link is not open and while all are.
_CLOSE_WATCH_SECONDS, _WATCH_SECONDS = 0.03, 0.25


class Server:
    """It serves one warden at a time, so no order of an earlier one can follow a later one's."""

    def __init__(self, router: Router, path: Path) -> None:
        self._router = router
        router.hang_up = self._hang_up
        self._warden: socket.socket | None = None
        self._received = b""
        self._is_new = False
        self._wants_all_back = False
        self._guard_at = 0.0
        self._trouble = ""
        signal.signal(signal.SIGUSR1, self._note_signal)
        self._listener = socket.socket(socket.AF_UNIX)
        if self._listener.connect_ex(str(path)) == 0:
            raise OSError(f"another hook listens at {path}")
        path.unlink(missing_ok=True)
        self._listener.bind(str(path))
        self._listener.listen()

    def _note_signal(self, *_: object) -> None:
        self._wants_all_back = True

    def _hang_up(self) -> None:
        if self._warden:
            self._warden.close()
        self._warden, self._received = None, b""

    def _serve(self, warden: socket.socket) -> None:
        more = warden.recv(_LONGEST_LINE)
        self._received += more
        order = re.fullmatch(rb"(status|hold|drain|open) ([\w.-]+)\n", self._received)
        if order:
            if self._is_new:
                self._router.note_new_warden()
            self._received, self._is_new = b"", False
            answer = self._router.obey(*map(bytes.decode, order.groups())).replace("\n", " ")
            if self._warden is warden:
                warden.sendall(answer.encode()[:_LONGEST_LINE - 1] + b"\n", socket.MSG_DONTWAIT)
            if order[1] != b"status":
                self._guard_at = 0
        elif not more or b"\n" in self._received or len(self._received) > _LONGEST_LINE:
            self._hang_up()

    def _guard(self) -> None:
        began, is_urgent = time.monotonic(), True
        try:
            is_urgent, self._trouble = self._router.guard(), ""
        except Refusal as refusal:
            if str(refusal) != self._trouble:
                self._trouble = str(refusal)
                logging.warning("%s", refusal)
        # However large the router's tables, half of the time is left for orders.
        now = time.monotonic()
        self._guard_at = now + max(_CLOSE_WATCH_SECONDS if is_urgent else _WATCH_SECONDS,
                                   min(now - began, _WATCH_SECONDS))

    def run(self) -> None:
        survey = Survey(self._router.settings)
        while True:
            waiting = [each for each in (self._listener, self._warden) if each]
            readable = select.select(waiting, [], [], max(0, self._guard_at - time.monotonic()))[0]
            for finding in survey.news():
                self._router.note(finding)
            if self._wants_all_back:
                self._wants_all_back = False
                self._router.take_all_back()
            if self._listener in readable:
                self._hang_up()
                self._warden, self._is_new = self._listener.accept()[0], True
            elif self._warden and self._warden in readable:
                try:
                    self._serve(self._warden)
                except (ConnectionError, BlockingIOError):
                    self._hang_up()
            if self._guard_at <= time.monotonic():
                self._guard()
