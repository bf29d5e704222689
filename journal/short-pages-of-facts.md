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

**The scenario is still about 0.1 s slower than at f0e808ab.** That part has another cause.

## Wrong guesses

The suspects were a lost SYN, the keepers' takeover of samples, a batch that is proposed again, and the pace of bulletins. All are on the way to a verdict. The report's `honest_opened_s` and `ballot_sent_s` showed that the time went after the votes.
