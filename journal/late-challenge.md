# A challenge that commits late, and early posts that are slow

Two known issues cost honest hosts pay with no fault of their own. All figures are from the real programs in virtual time, with a minute of work.

## The challenge

The leader stamps the entry that completes the challenge, and the work phase ran from that stamp. Hosts hear of it only once the entry is committed.
With 100 ms more on every link for 15 s, 20 hosts lost 0.51% of their pay. That is too short to count as an outage.

| option | verdict |
| --- | --- |
| Begin the phase a fixed second after the stamp, and have keepers hold the challenge back until then | Not built. Every call that shows the record would need the embargo, a faulty keeper would give its friends that second in every epoch, and a delay of over a second would still be lost. |
| Count pace from when keepers had it, and leave the seal | Not built. Pace would differ from the score on a calm day, and back ends work out pay from the score. |
| **Move `work_at` and `seal_at` by the delay that keepers report** | Chosen. The loss fell from 0.512% to 0.002%, and the worst host's from 0.60% to 0.09%. No formula changes. |

[An earlier page](two-paths.md) had rejected the last for two reasons. One was wrong: a faulty leader's friends gain the same share whether the others lose 3 s or they get 3 s more.
The other holds. Each move wakes every host once more, so a delay of up to a thousandth of the phase moves nothing. With sites 80 ms apart and a minute of work, every epoch moves, by about 120 ms.

The middle word of the first majority decides, so one keeper adds nothing. Words after the first quarter are ignored, since limits on posts and bonds in overtime have then been worked out from `work_at`.

A keeper that joined in that quarter could make a majority a second time. That overwrote `told_after_ms`, so the challenge seemed to have another stamp. The work is now put off only once.

The first try did nothing at all. It sent the delay only with `told`, which a keeper withholds for 30 s after its start. So the time has a field of its own.

The report's calm pay now expects the usual 120 ms to be made up. That makes every test of pay stricter by 0.2%; without it the change would have hidden other losses.

What is left is the way from a keeper to a host, which no keeper can know.

## The early posts

A host plans its last posts by how long its two early ones took. If both waited 8 s, the safe post was due no later than the second, so the host made no other and lost 25%.
Now the safe post always follows, even if it is overdue, and 99.8% of the work is accepted. That removed a special case.

We had feared the load on keepers that are truly overloaded. But the post begins only when the host's last has been answered, so it lengthens no queue beyond one post a host. We did not measure it on a large network.
