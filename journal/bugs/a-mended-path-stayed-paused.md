# A path that had mended stayed in its pause

**Found by** the random bad day of seed 1072, in which a host lost 2.4% of a minute's pay.

**How it showed.** One of two relays forged news until 6 s before a challenge, and the other from 2.4 s before it.

**Cause.** The pause before a failed stream is tried again had grown towards 15 s. When the other stream ended too, the host had none, and polled. The settlement, the challenge and its delay came within a second, so two keepers' answers differed for several trips.

**Fix.** When a stream ends that has lasted for a beat, all others are tried at once. One that ends sooner wakes none, or two faulty servers would keep each other's streams busy.

**Test.** `TestAPathThatHasMendedIsTriedAsSoonAsAnotherFails`.

**Left open.** The worst host of that seed still loses 1.1%, and all together 0.21% where they lost 0.36. A new stream takes two round trips, since it first has the keepers sign the time. Asking for both at once would save one, and was not tried.
