#!/usr/bin/env python3
"""A model of what a lasting flood earns under a pool, with three rules for the rate. See journal/reward-pool.md."""

import math
import random
import statistics
from collections.abc import Callable

Rule = Callable[[float, float], tuple[float, float]]

EPOCHS, FLOOD_FROM, NOISE, SKEW = 100, 3, 0.02, 1.5

# Each takes the peak so far and an epoch's pace, and returns the next peak and the pace that the pool is shared over.
RULES: dict[str, Rule] = {
    "the peak": lambda peak, pace: (max(peak, pace),) * 2,
    "3% of headroom": lambda peak, pace: (1.03 * pace if pace > peak else peak,) * 2,
    "a charge for missing work": lambda peak, pace: (max(peak, pace), max(pace, peak + (peak - pace) / 16)),
}


def pay(rule: Rule, peak: float, own: list[float], others: list[float]) -> float:
    """Returns what one half of the machines earns, in pools."""
    total = 0.0
    for mine, theirs in zip(own, others):
        peak, shared_over = rule(peak, mine + theirs)
        total += mine / shared_over
    return total


def paces(machines: int) -> list[float]:
    """Returns each epoch's pace of a half whose usual one is 1."""
    sizes = [math.exp(SKEW * statistics.NormalDist().inv_cdf((i + 0.5) / machines)) for i in range(machines)]
    usual = sum(sizes)
    return [sum(size * random.uniform(1 - NOISE, 1 + NOISE) for size in sizes) / usual for _ in range(EPOCHS)]


random.seed(1)
for machines, growth, matches in [(40, 0, 1000), (4000, 0, 50), (40, 0.1, 1000)]:
    gains: dict[str, list[float]] = {name: [] for name in RULES}
    for _ in range(matches):
        own = paces(machines // 2)
        others = [pace * (1 + 2 * growth * epoch / EPOCHS) for epoch, pace in enumerate(paces(machines // 2))]
        flooded = others[:FLOOD_FROM] + [0.0] * EPOCHS
        # The network has grown to its size, so it can be anywhere within any headroom.
        last_record = 2 / random.uniform(1, 1.03)
        for name, rule in RULES.items():
            peak = rule(0, last_record)[0]
            gains[name].append(100 * pay(rule, peak, own, flooded) / pay(rule, peak, own, others))
    for name, all_gains in gains.items():
        print(f"{machines} machines, growth {growth:.0%}, {name}: mean {statistics.mean(all_gains):.2f}%, most {max(all_gains):.2f}%")
