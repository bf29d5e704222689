# Load is no silence

**Decision.** All of a keeper's waits for votes run on one clock, which stands still while posts flow. A vote stops it for as long as keepers would take to cover one sample, and at least for the 8 µs that the vote costs a core. An opening stops it for 0.5 ms.

## The problem

With nobody silent, keepers ran 55 samples a claim at 50,000 hosts and a window of 60 s. They stopped waiting a fifth of the window after an opening, while its ballots were still queued in the relays. With a costly module, a short pause in the votes had them run 31% of all samples. Either adds work just when keepers have least time.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Drop the fifth, or the rule on short pauses | A cartel that trickles votes would hold claims until the deadline, and real silence would cost a sixteenth of the window. |
| Wait while the pace of votes would finish by the deadline | The same cartel can keep just that pace. |
| Wait while this keeper's own queue is not empty | The queue may be in a relay, and junk fills it too. |
| **Each vote that counts buys the time that it is worth** | To hold keepers off, validators must deliver about as fast as keepers could do without them. By arithmetic, half the weight of 4,000 hosts buys 6 s at production cost, and of 100,000 hosts 160 s. |

What a burst leaves over is kept for at most a sixteenth of the time since the seed. That bridges gaps between ballots, and adds little after the last.

## Measured

In virtual time, with five planners on the real ledger (`go test ./internal/keeper/checks -v -run 'NoSilence$'`). No real network was run at that scale.

| samples a claim | posts buy no time | now |
| --- | --- | --- |
| 1,000 hosts, whose ballots take half the window to pass | 113.0 | 9.1 |
| samples of 4 ms, and votes in ten bursts a second apart | 19.6 | 9.4 |

It is not 2, since keepers still run a claim's last eight samples at once. Votes that come at under 125,000 a second, and more slowly than keepers could run samples, only slow the clock. Keepers can then still start early.
