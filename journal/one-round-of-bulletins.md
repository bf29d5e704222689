# One round of bulletins at a time

**Decision.** A server's round of bulletins ends when a later one begins, and those that it had not come to go first. Only a challenge begins with the heaviest hosts again. The notes' margin stays.

## The problem

100,000 honest hosts lose 0.44 to 0.51% of a minute's pay, for a goal of 0.1%. We meant to make a relay's push of the challenge, and its reading of notes, several times cheaper.

Neither can be. In profiles of 5,000 streams on loopback, on one core of a loaded machine:

| | µs | of that |
| --- | --- | --- |
| a push | 12 | 7.3 in the kernel; TLS, the deadline and the locks have under 1 each |
| a note | 9, and 3 to wake its reader | 2 for deadlines, 1.8 to guard and count the call, 1.4 to decode it |

Trimming all that could go might gain a third of each. It was not done, since the cores are not the limit.

## Fewer writes

Among far sites [the work is put off](late-challenge.md) in every epoch, so a second revision follows the challenge within a fraction of a second. Its round began with the heaviest hosts again, and shared the core with the first. The seed follows the seal in the same way.

`BenchmarkAChallengeThatMoves` has 5,000 home streams and as many spares, and the second revision comes after 1,000 writes. These are two runs each of its first draft, in turns, on one core:

| | writes ahead of a home stream, mean | all writes |
| --- | --- | --- |
| before | 3,638, 3,204 | 16,092, 16,793 |
| now | 2,506, 2,506 | 11,590, 11,757 |

The first figure cannot be under 2,500. The gain is less if the second revision comes later, and none once the first round is over.

## What stands in the way

**The test's tunnels.** At the challenge a relay's core is busy for 0.33 s. But its machine has three or four relays, and sends about 35 MB/s, or by our estimate 38,000 such packets a second. It resent 57,000 segments in the next 3 s, for 66,000 that it had to send. On a calm day the heaviest tenth of the hosts lost 460 ms beyond four one-way trips, and the lightest 70% lost 765.

| option | verdict |
| --- | --- |
| Pace the push. | Not built. That machine's 16,700 home streams need 440 ms at best, so by arithmetic it gains about a third of the light hosts' delay. With a real network card it only loses. |
| Leave the second revision to the next beat. | Not built. A host's two paths would then differ for seconds, and it would take its home for frozen. |
| The heaviest hosts send their notes last. | Not built. By arithmetic the turn's 89 ms become 52. But no host knows its rank, and the heaviest would be the first to lose a note. |
| A shorter turn. | Not tried again. On those machines a relay's core is half busy during the notes, and [the last try](notes-in-turn.md#at-100000-hosts-the-first-build-was-worse) lost them. |

So 0.1% of a minute needs more machines for the relays, or a real network. The same delays are 0.05% of the default ten minutes, by arithmetic.
