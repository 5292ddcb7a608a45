"""Shows when a page's requests were made, from the file of `bench pages --record`.

Without a page, it lists the loads. In a bar, `.` is a wait in the browser or for another request's
connection, `c` is connecting, `-` is the wait for the first byte, and `#` is the body.
"""

import argparse
import json
import sys
from pathlib import Path
from urllib.parse import urlsplit

from bench.users import Line, seconds

_WIDTH = 90
_MARKS = (("asked", "dialled", "."), ("dialled", "connected", "c"), ("connected", "sent", "."),
          ("sent", "first", "-"), ("first", "ended", "#"))


def _summary(way: str, load: Line) -> str:
    return (f"{load['page']:18} {load['browser']:8} {load['link']} {way:11} {seconds(load):6.2f} s"
            f" {load['wire'] / 1e6:5.2f} MB {load['connections']:3} connections"
            f" {load['flows']:4} flows {load.get('stolen', 0):4.0%} stolen"
            f" {load.get('error', '')}").rstrip()


def _bar(request: Line, milliseconds: float) -> str:
    cells = [" "] * (_WIDTH + 1)
    for since, until, mark in _MARKS:
        first, last = (int(_WIDTH * max(request[key], request["asked"]) / milliseconds)
                       for key in (since, until))
        for cell in range(first, last + (mark == "#")):
            cells[cell] = mark
    url = urlsplit(request["url"])
    return (f"{(url.hostname or '').partition('.')[0]:14} {url.path[-14:]:14}"
            f" {request['bytes'] or 'cached':>8} {''.join(cells)} {request['ended']:6} ms")


def main() -> int:
    arguments = argparse.ArgumentParser(description=__doc__)
    arguments.add_argument("record", type=Path)
    arguments.add_argument("page", nargs="?", help="such as tuning0/first")
    arguments.add_argument("only", nargs="*", help="a browser, a link or a way that it must have")
    args = arguments.parse_args()
    loads = [(way, load) for way, result in json.loads(args.record.read_text())["ways"].items()
             for load in result["loads"] if args.page in (None, load["page"])
             and {*args.only} <= {way, load["browser"], load["link"]}]
    if not loads:
        arguments.error(f"{args.record} has no such load")
    for way, load in sorted(loads, key=lambda each: (each[1]["page"], each[1]["browser"])):
        print(_summary(way, load))
        for request in load.get("seen", []):
            print(" ", request)
        if args.page and load["ok"]:
            for request in sorted(load["requests"], key=lambda each: int(each["asked"])):
                print(_bar(request, 1e3 * load["seconds"] + 1))
    return 0


if __name__ == "__main__":
    sys.exit(main())
