"""Wait against cover in virtual time: for each bed and thrift."""

from dataclasses import replace
from pathlib import Path

from bench import model
from bench.report import Figure
from bench.users import Line, lines, overhead, quantile, seconds
from lab import profiles
from lab.plan import Options
from lab.runtime import lab_name

THRIFTS = (0.25, 0.45, 0.7, 1.1, 1.7)
USERS, PAGES = 120, 8


def _point(tasks: list[Line], **how: object) -> tuple[float, float]:
    """Wire bytes per useful byte, and the median load."""
    runs = model.runs(model.play([{**task, **how} for task in tasks]))
    return overhead(runs), quantile([seconds(line) for line in lines(runs)], 0.5)


def _figures(name: str, ours: tuple[float, float], direct: tuple[float, float]) -> list[Figure]:
    return [Figure(f"{name}: page load, median", ours[1], "s", direct[1]),
            Figure(f"{name}: wire per useful byte", ours[0], "", direct[0])]


def _lingering(bed: str, users: list[Line]) -> list[Figure]:
    tasks = [{**user, "activity": "linger"} for user in users]
    return _figures(f"{bed}, connections kept open", _point(tasks, scheduler="forecast"),
                    _point(tasks, scheduler="direct"))


def draw(beds: dict[str, Options], plot: Path) -> list[Figure]:
    import matplotlib.pyplot as pyplot

    figures, (picture, axes) = [], pyplot.subplots(figsize=(6.4, 4))
    for bed, options in beds.items():
        learned = profiles.learned(lab_name(), replace(options, catalogue=0))
        users = [{**user, "activity": "browse", "amount": PAGES}
                 for user in model.users(options, USERS, learned)]
        direct = _point(users, scheduler="direct")
        points = [_point(users, scheduler="forecast", thrift=thrift) for thrift in THRIFTS]
        axes.plot(*zip(*((wire, wait / direct[1]) for wire, wait in points)), marker="o", label=bed)
        for thrift, point in zip(THRIFTS, points):
            axes.annotate(f" {thrift}", (point[0], point[1] / direct[1]), fontsize=8)
            figures += _figures(f"{bed}, forecast {thrift}", point, direct)
        figures += _lingering(bed, users)
    axes.axvline(2, color="gray", linestyle=":")
    axes.axhline(2, color="gray", linestyle=":")
    axes.set(xlabel="wire bytes per useful byte", ylabel="median page load against direct")
    axes.legend()
    picture.savefig(plot, bbox_inches="tight")
    return figures
