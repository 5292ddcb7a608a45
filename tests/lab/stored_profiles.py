"""Profiles of the lab's `news`, for tests whose verdict would follow the load of a recording.

Each is what `lab.profiles.learned` gave for so many visits. Replace them if that site changes.
"""

from pathlib import Path


def news(visits):
    """As `session.running` is given them."""
    return {"news": Path(__file__).with_name("profiles") / f"news-{visits}.profile"}
