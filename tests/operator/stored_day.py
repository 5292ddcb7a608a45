"""Bundles expire and a day's count ends, so programs that open stored files see a fixed day."""


def on_day(time):
    """The start of a command whose calendar begins at that time, in UTC."""
    return ["env", "TZ=UTC", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1", f"FAKETIME=@{time}"]
