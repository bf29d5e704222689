# A runner whose copies share a device was killed again and again

[Longer requests](../runner-requests.md) have since replaced this way of sizing them.

**Found by** a model's independent test of [the fix for widely varying latency](widely-varying-latency.md). It was never released.

**How it showed.** Eight or sixteen copies took turns at one device, as at a GPU. Their requests passed the limit of 3 s up to seven times in two minutes, and the score fell by 17 to 42%.

**Cause.** Every copy's request was sized by the luckiest request, which had had the device to itself. Our model of runners had only one copy.

**Fix.** That size is capped by the last step's pace, which holds however the copies share. The cap is twice the usual latency, and under the limit.

**Set aside.** Dividing the best pace by the copies is as safe, but would bring the earlier bug back for all runners with several copies.

**Test.** `TestManyCopiesOfARunnerWorkAndAreNotLate`. Five of its rows fail without the fix.

**Cost.** None that we measured. Copies that share a device and also have 0.2 to 2.4 s of latency did pass the limit once in five minutes, in virtual time. The host then works with the module and starts them again. Before both fixes such a runner earned nothing.
