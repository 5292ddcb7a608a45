"""The carrier's file, read and checked."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bird_hook import Refusal

# BIRD's symbols have 64 characters at most.
_LONGEST_NAME = 49
_LONGEST_SETTLE_MS = 10_000


def _require(holds: object, complaint: str) -> None:
    if not holds:
        raise ValueError(complaint)


def _is_word(value: object) -> bool:
    """It can stand between quotes in a command to BIRD."""
    return isinstance(value, str) and bool(re.fullmatch(r"[!#-\[\]-~]+", value))


def _check_expression(key: str, value: object) -> None:
    """Only BIRD can tell all that is wrong with one, and it may not be running."""
    _require(isinstance(value, str) and value.strip(), f'{key} needs an expression, such as "true"')
    code = re.sub(r'"[^"\n]*"|#[^\n]*|/\*.*?\*/', " ", f"({value})", flags=re.DOTALL)
    # Braces belong only to a prefix's range of lengths, as in 192.0.2.0/24{24,32}.
    code = re.sub(r"\{(\s*\w+\s*,\s*\w+\s*)\}", r"\1", code)
    if odd := re.search(r'[^\t\n\r -~]|["{}]', code):
        raise ValueError(f"{key} has the character {odd[0]!a}, which BIRD does not take there")
    _require(code.count("(") == code.count(")"), f"{key} has unmatched brackets")


@dataclass(frozen=True)
class Link:
    tap: str
    interface: str
    protocols: list[str]
    import_where: str
    export_where: str

    def __post_init__(self) -> None:
        _require(re.fullmatch(rf"[a-z0-9_.-]{{1,{_LONGEST_NAME}}}", self.tap),
                 f"a tap's name has 1 to {_LONGEST_NAME} letters, digits, dots, - or _")
        _require(_is_word(self.interface), 'interface must be a name, such as "eth1"')
        _require(isinstance(self.protocols, list) and self.protocols
                 and all(map(_is_word, self.protocols)),
                 'protocols must list the names of its BGP sessions, such as ["west0"]')
        _check_expression("import_where", self.import_where)
        _check_expression("export_where", self.export_where)

    def symbol(self, part: str) -> str:
        """The name of something of this link's in BIRD."""
        return f"refract_{re.sub('[.-]', '_', self.tap)}_{part}"


@dataclass(frozen=True)
class Settings:
    links: list[Link]
    include: str = "/etc/bird/refract.conf"
    control: str = "/run/bird/bird.ctl"
    may_drain: bool = False
    settle_ms: float = 100

    def __post_init__(self) -> None:
        _require(isinstance(self.may_drain, bool),
                 "may_drain must be true or false, without quotes")
        _require(type(self.settle_ms) in (int, float) and 0 <= self.settle_ms <= _LONGEST_SETTLE_MS,
                 f"settle_ms must be a number from 0 to {_LONGEST_SETTLE_MS}")
        for key, path in (("include", self.include), ("control", self.control)):
            _require(isinstance(path, str) and path.isprintable() and Path(path).name,
                     f"{key} must be a file's path")
        owners: dict[str, Link] = {}
        for link in self.links:
            for part in (f"filter {link.symbol('import')}", f"interface {link.interface}",
                         *(f"protocol {name}" for name in link.protocols)):
                _require(owners.setdefault(part, link) is link,
                         f"{owners[part].tap} and {link.tap} would share the {part}")


def _cause(error: Exception) -> str:
    """Without the name of a function that was given the wrong keys."""
    return str(error).rpartition("() ")[2]


def _link(name: str, keys: Any) -> Link:
    try:
        _require(isinstance(keys, dict), "it must be a table")
        # The fleet file's names are read in lower case too.
        return Link(name.strip().lower(), **keys)
    except (TypeError, ValueError) as error:
        raise ValueError(f"[links.{name}]: {_cause(error)}") from None


def read(path: Path) -> Settings:
    try:
        keys = tomllib.loads(path.read_text("utf-8-sig"))
        links = keys.pop("links", None)
        _require(isinstance(links, dict) and links, "it needs a table [links.NAME] for each tap")
        return Settings([_link(*each) for each in links.items()], **keys)
    except UnicodeDecodeError:
        raise Refusal(f"{path}: it is not saved as UTF-8") from None
    except RecursionError:
        raise Refusal(f"{path}: it is nested too deeply") from None
    except (OSError, TypeError, ValueError) as error:
        raise Refusal(f"{path}: {_cause(error)}") from None
