# A sound keeper's short page cost a reader a second

## The problem

The p99 of `scenarios/kestrel.toml` was 0.36 to 0.44 s at f0e808ab, and 0.51, 1.46 and 1.47 s at c9cb2caf. In virtual time nothing showed.

The second was lost by the reader, after the claims were final. In a slow run at db2b0891 the last claim was opened 0.40 s after the seal and the last ballot sent at 0.47 s, as in quick runs. Yet the median fact reached the observer at 1.50 s.

`Client.Facts` takes what two keepers agree on, which is the shorter page. So that [no keeper sets the pace](one-confirm.md#wrong-guesses), a page of under 64 facts was put aside for a second if any keeper had shown more.
A sound keeper that is a few entries behind gives just such a page as a burst begins. A line printed at that pause came once in five runs, in the slow one: the cursor was 7, one keeper had shown 514 facts, and the other gave 60.

## Options

| option | result |
| --- | --- |
| no pause | A keeper that gives one fact at a time holds 2,000 up for 400 s again. |
| a shorter pause, or one only for a second short page | Not built. A sound keeper can lag for longer, and for several rounds. |
| **ask the same keeper for the rest, for up to that second** | A sound keeper costs only its lag. A slow one must still give 64 facts before others are asked, or be passed over. |

A page is joined only from one keeper's answers, so that it stays that keeper's word.

## Measured

`bench/one-machine/play.py PROGRAM scenarios/kestrel.toml` on an idle machine of 32 cores, in turns:

| | p99, s |
| --- | --- |
| db2b0891 | 0.53, 0.49, 0.51, 0.52, **1.51** |
| with the rest asked for | 0.50, 0.52, 0.52, 0.56, 0.55 |

Five runs cannot show that a rare stall is gone. `TestASoundKeeperThatLagsDelaysFactsByNoMoreThanItsLag` makes it every time, with keepers 100 ms apart: it failed with a fact 483 ms late.

## What is left

Three more runs in turns, on a machine whose other tenants took more time. `capacity` had a validation phase of 20 s in place of 50.

| | f0e808ab | 5aba78d4 |
| --- | --- | --- |
| `kestrel`: p99, s | 0.42, 0.46, 0.43 | **0.49, 0.64, 0.58** |
| p99 of the claims' openings, s | 0.32, 0.35, 0.34 | 0.44, 0.58, 0.52 |
| keepers' CPU a claim, ms | 1.68, 1.60, 1.55 | 1.91, 2.21, 2.17 |
| `capacity`: p99, s | 2.69, 2.48, 3.10 | 2.69, 3.21, 2.52 |
| keepers' CPU a claim, ms | 1.58, 1.47, 1.72 | 1.57, 1.67, 1.46 |

`capacity` is level. **`kestrel` is still about 0.15 s slower, so it misses its goal.** The time goes before the claims are opened, and keepers spend a third more on each. That has not been profiled.
The first suspect is that a host now hears of the seal and then asks two keepers for its seat.

## Wrong guesses

The suspects were a lost SYN, the keepers' takeover of samples, a batch that is proposed again, and the pace of bulletins. All are on the way to a verdict. The report's `honest_opened_s` and `ballot_sent_s` showed that the time went after the votes.
