"""When the second tests' ordinary visitors start their connections."""

import numpy as np

from lab.traffic import bursts


def test_bursts_keep_the_mean_rate_and_crowd_their_starts():
    times = np.array([time for time, _ in bursts.starts(["news", "app"], 1.25, 20_000, 1)])
    assert 1.15 < len(times) / 20_000 < 1.35
    gaps = np.diff(times)
    # Of starts that each come by themselves, 5% are so close to the last.
    assert gaps.min() >= 0 and np.mean(gaps < 0.04) > 0.5
