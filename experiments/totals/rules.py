#!/usr/bin/env python3
"""How often each rule for a totals row would refuse a sheet that has none."""
import itertools
import random
from collections.abc import Callable

SHEETS = 100_000
WEIGHTS: dict[str, Callable[[], int]] = {
    "1000 to 5000, in thousands": lambda: 1000 * random.randint(1, 5),
    "log-normal": lambda: 1 + int(random.lognormvariate(12, 1.5)),
}


def ends_run(rows: list[int], at: int) -> bool:
    """Whether a row is the sum of the two or more just above it."""
    return rows[at] in list(itertools.accumulate(reversed(rows[:at])))[1:]


RULES: dict[str, Callable[[list[int]], bool]] = {
    "last row sums all": lambda rows: rows[-1] == sum(rows[:-1]),
    "last row sums a run": lambda rows: ends_run(rows, len(rows) - 1),
    "any row sums a run": lambda rows: any(ends_run(rows, at) for at in range(2, len(rows))),
}

random.seed(1)
for (kind, weight), hosts in itertools.product(WEIGHTS.items(), (3, 5, 20)):
    sheets = [[weight() for _ in range(hosts)] for _ in range(SHEETS)]
    refused = (f"{name}: {sum(map(rule, sheets)) / SHEETS:.2%}" for name, rule in RULES.items())
    print(f"{kind}, {hosts} hosts;", "; ".join(refused))
