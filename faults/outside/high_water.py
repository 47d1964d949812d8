import bisect
import itertools


class HighWater:
    """The highest of some values, as of any time."""

    def __init__(self, timed_values, lowest=0):
        ordered = sorted(timed_values)
        self._times = [time for time, _ in ordered]
        self._highest = list(itertools.accumulate((value for _, value in ordered), max, initial=lowest))

    def before(self, time):
        return self._highest[bisect.bisect_left(self._times, time)]
