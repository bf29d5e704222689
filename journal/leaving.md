# Leaving, and a host's own limits

> **Later:** Rules 3 owe nothing later, so a host says goodbye in the open epoch, and the forecasts of unpaid reward are gone.
> The default `--max-loss` is now 0. At the production fee the old default could never apply, and hosts paid fees for a reward that
> had been set to 0 by mistake. Hosts of a network that charges a fee and pays in weight alone now have to say so.

## When to say goodbye

Weight is paid as it serves, so a goodbye in the epoch of the last claim gives up one epoch's reward for
most hosts. "Always stay one more epoch" was the first plan. But a founding host with a steady score
has nothing unpaid and would work that epoch for nothing, and a newcomer whose weight was blended
needs more than one. A single rule covers all three: say goodbye in the first epoch whose settlement
leaves nothing unpaid. While a claim can still be raised that is unknown, so the goodbye then waits
for the seal.

With a quarter of the weight absent, a newcomer that leaves after one claim collects 3,700 of its 5,120
over six epochs, until scores are weights again and it has none. One epoch would have paid a fifth.

## How the command reaches a running host

| way | why not |
| --- | --- |
| through the record | A goodbye names the open epoch, so it cannot say "after the next". |
| a socket or a signal | It needs a second path for a host that is down, and is forgotten at a restart. |
| a file in the folder (kept) | It costs a listing of the folder each second. |

The command writes the file, and runs the host itself whenever the folder's lock is free. So there is
one implementation of leaving, whether the host is up, down, or dies meanwhile.

A host that has left idles and does not exit. Its unit restarts on any exit, and would loop.

## The limit on losses

`--max-loss` bounds the fee less the reward. A default of 0 would stop every host of a network that
pays in weight alone. A share of the balance would let a rich host pay any typo. The default is the
production fee, which such a network can charge and a fee with a stray zero exceeds.

## Cancelling work

A chain already left assembly every 256 steps, so that is where it looks at its context. Dropping the
goroutine instead would have left it on a core for minutes. `BenchmarkWork` with AVX-512, in ns
a unit, as the best of 24 short runs on a loaded machine:

| cost | before | after |
| --- | --- | --- |
| 1 | 22.6 | 24.4 |
| 4 | 57.6 | 59.9 |
| 64 | 758 | 744 |
| 65,536 | 771,772 | 768,650 |

An Argon2 unit
cannot be interrupted, but its memory is capped, and with that its time.

## The warning about the deadline

`kestrel.toml` with an 8 s window on 8 cores logged "cannot finish the checks" 7 times, in an epoch in
which every slot voted. One host said that it needed 30 s. It had multiplied its first checks, during
which its thread was paused, by all its duties, those on unopened claims included. The pace now counts
only after a tenth of a window's checking, and only for briefs that exist. On a saturated run (2,000
hosts at cost 64, 8 cores) in which both builds lost votes at the deadline, the count fell from 235 to 7.
A host that is truly behind is told a tenth of a window later than before.
