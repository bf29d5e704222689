# A runner whose latency varied widely earned nothing

[Longer requests](../runner-requests.md) have since replaced this way of sizing them.

**Found by** a model's independent test of hosts and clients. It is a second remainder of bug 48.

**How it showed.** With a latency of 0.2 to 2.4 s, requests stayed at 1 to 13 units, and the host scored 0. With a steady 1.3 s it scored 103,000.

**Cause.** A request's size was the last step's pace times a safe time. That pace includes the latency, and the safe time was under the usual latency. So each request was half the last.

**Fix.** The safe size goes by the best pace of the last 16 requests. Within it, a runner gets at least what it would if its latency were always the least.

| tried, in virtual time | share of the time for work | runs of 10 minutes that passed the limit of 3 s |
| --- | --- | --- |
| before | 0% | 0 of 5 |
| only the safe size by the best pace | 1 to 9% | 0 of 5 |
| with the floor too | 21% | nearly all of 60, since the worst latency left out the least |
| that corrected, and two thirds of the spare time used | 23% | 9 of 60 |
| half of the spare time, as it is now | 18% | 1 of 60 |

We set aside the best pace of all time, since a runner that slows down would then be given too much.

That floor [broke copies that share a device](copies-on-one-device-were-killed.md), and now has a cap.

**Tests.** "0.2 to 2.4 s" in `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes` fails without the fix. "300 ms, and slowing down" guards the other side.

**Cost.** That one run in 60, after which the host works with the module. With 1.5 s of latency and one request that had none, work fills 13% of the time, where it filled 19%.
