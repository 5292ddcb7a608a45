"""The scheduler chooses among visits, and must not shift what a censor sees of any decoy."""

from scipy.stats import ks_2samp

from bench import model
from lab import profiles
from lab.plan import Options
from lab.runtime import lab_name

BROWSE = {"activity": "browse", "amount": 20}
CHAT = {"activity": "talk", "amount": 20, "interval_ms": 5000}
# Chance alone adds about 1 / sqrt(visits) to a distance, so each decoy gets 7,000 or so. Users with
# all five make too few to some, so there are also users who lack one, and users who chat.
GROUPS = ((160, "", BROWSE), (140, "app", BROWSE), (80, "news", BROWSE), (300, "", CHAT))


def test_the_visits_of_users_first_pages_keep_each_decoys_distribution() -> None:
    learned = profiles.learned(lab_name(), Options())
    tasks = []
    for count, lacking, activity in GROUPS:
        for user in model.users(Options(seed=len(tasks) + 1), count, learned):
            for name, decoy in zip(learned, user["decoys"]):
                decoy["gated"] = name != lacking
            tasks.append({**user, "scheduler": "forecast", **activity, "measure_visits": True})
    answers = model.play(tasks)
    distances = {}
    for index, name in enumerate(learned):
        played, blind = ([visit for answer in answers for visit in answer["visits"][index][how]]
                         for how in ("played", "blind"))
        assert len(played) > 3000, name
        for measure, ours, theirs in zip(("size", "duration", "scenes"), zip(*played), zip(*blind)):
            distances[name, measure] = round(ks_2samp(ours, theirs).statistic, 3)
    print(distances)
    assert max(distances.values()) <= 0.05, distances
