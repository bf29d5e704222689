# Where the time goes

## The questions

Version 7 has run with 24,000 hosts on a trivial puzzle, and with 2,000 on a module. On one machine hosts, relays and keepers take each other's cores. These questions were written down before any machine was taken.

1. How long do six keepers of 8 cores take to settle 100,000 claims at 1 ms a unit, on a calm day and on the bad one? `bench/bad-day` has 13 ms of keepers' CPU a claim, which would be 41 s on the 32 cores that are left.
2. Which side is full in each phase: keepers, 20 cores of relays, or neither?
3. What do 200,000 streams lose at the challenge and at the seal? By arithmetic the last is told 33 to 60 ms after the first.
