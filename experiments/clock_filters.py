#!/usr/bin/env python3
"""Compares ways to estimate a remote clock's offset from pings: python3 experiments/clock_filters.py

Each path is 40 ms each way plus a random extra. The true offset is zero, so an estimate is its own error.
"""
import random
import statistics

WINDOW, GAP_MS, TRIALS = 12, 500, 20_000
DRIFT = 1e-4

PATHS = {
    "0-10 ms uniform": lambda: random.uniform(0, 10),
    "exponential, mean 10 ms": lambda: random.expovariate(1 / 10),
    "0-2 ms, a fifth stall 0-200 ms": lambda: random.uniform(0, 2)
    + (random.uniform(0, 200) if random.random() < 0.2 else 0),
}


def middle(trip):
    out, back = trip
    return (out - back) / 2


def intersection(trips):
    widened = [(age * GAP_MS * DRIFT, trip) for age, trip in enumerate(trips)]
    low = max(-back - drift for drift, (_, back) in widened)
    high = min(out + drift for drift, (out, _) in widened)
    return (low + high) / 2


# Each takes (out, back) delays, newest first.
FILTERS = {
    "newest ping": lambda trips: middle(trips[0]),
    "median of pings": lambda trips: statistics.median(map(middle, trips)),
    "quickest round trip": lambda trips: middle(min(trips, key=sum)),
    "intersection": intersection,
}

random.seed(1)
for path, extra in PATHS.items():
    runs = [[(40 + extra(), 40 + extra()) for _ in range(WINDOW)] for _ in range(TRIALS)]
    for name, estimate in FILTERS.items():
        errors = sorted(abs(estimate(trips)) for trips in runs)
        print(f"{path:32} {name:20} p50 {errors[TRIALS // 2]:6.2f} ms  p99 {errors[TRIALS * 99 // 100]:6.2f} ms")
