# How close to the seal a host works

> **Later:** The fixed rate of 5 posts a millisecond gave way to [margins that each host measures](#margins-from-what-was-measured).
>
> **Later:** Those margins cost 100,000 hosts 8% of a short phase. [Most of the queue is now ignored](margin-in-a-crowd.md).
>
> **Later:** The first post is now at 30% of the phase, so that [a flood moves the table less](first-weights.md#letting-first-claims-through).

The first host stopped 10 s before a production seal and made its last raise. Rules 2 move `seal_at`
after an outage. Whatever time the shipped host leaves unused goes to a host that is patched to use it,
so the aim was to leave next to none, with or without outages.

## What was measured

`go test ./internal/host -run 'WorksThrough|CutOff|BestClaim' -v` plays the real rules in virtual time,
with a work phase of 60 s. Each figure is the accepted score over what the machine's pace gives from the
challenge to the seal. The first column is the host at 8e3e889, which already read the moved `seal_at`.

| case | stops before its last raise | works on, one last raise (`experiments/host/no-closing-raise.patch`) | works on, closing raise (kept) |
| --- | --- | --- | --- |
| no outage | 0.976 | 0.975 | 0.998 |
| 8 s outage over an early raise | 0.979 | 0.979 | 0.998 |
| 6 s outage from 3 s before the seal | 0.924 | 0.981 | 0.999 |
| 6 s outage from 50 ms before it | 0.889 | 0.981 | 0.999 |
| two such outages | 0.863 | 0.985 | 0.999 |

Publishing the moved time was not enough. The old host stood idle from its last raise until it heard of
the move, which is the whole outage. Working until the seal is seen closes that, and the closing raise
closes the rest.

## The margin that remains

There are two raises at the end. The *safe* one is a sixtieth of the phase before the seal, which leaves
time to give up on a paused keeper. The *closing* one comes

    100 ms + 1.5 times the time of a post + 1 ms for every 5 claims

before it. If the closing raise is lost the safe one stands, so it can be tight. The last term is there
because all hosts post at once. At 4,000 claims the margin is about 1 s, and a patched host can gain at
most 0.17%.

Past about 24,000 claims the two raises would be one burst, so only the safe one is made, and a patched
host can gain 1.7%. Making the burst tighter is worse than that: a burst that stalls the log counts as
an outage, which moves the seal and calls up the next burst. The rate of 5 posts a millisecond is the
estimate that openings use. It was not measured for claims.

## Details that tests decided

- **Which post's time counts.** With the last post's (`last-post-time.patch`), a host that was cut off
  during one raise takes that wait for the usual time, finds all its later raises in the past, and
  claims 0.837. With the quickest post's it claims 0.998.
- **A step of work ends late,** by up to one chunk. We first ignored that. With chunks of half a second
  the closing raise then missed the seal in most cases, and an Argon2 chunk can take seconds. A post is
  now made early if one more chunk would make it late.
- **When there is room for a closing raise.** At first it had to fall in the second half of the safe
  margin, and allowed twice a post's time. A host whose posts took over 0.65 s then made none, and a run
  on a loaded machine, behind a slow link, sealed 96%. Now it is made whenever the safe raise has time to
  finish first. With posts of 0.8 s, the share rose from 0.948 to 0.978.
- **One key on several machines.** They share 8 posts a quarter. Two machines need 6 in the last, so
  they seal 0.997 with no special rule. We expected slower machines to use up the posts, but they soon
  fall below the score on the record and stop. Only machines of nearly equal speed compete: nine that
  are 1% apart seal 0.970 (`twins-post-early.patch`). A host that has seen a twin now drops its early
  posts, and they seal 0.993.

## Margins from what was measured

The margins above assume 5,000 posts a second, and the safe one does not grow at all. Once keepers need more than 10 s for everyone's
post, the rest miss the seal, fall back on an early claim, and load the keepers just as the openings begin.

A host cannot learn the keepers' rate from posts that are spread out. So there are now two early posts in place of four, and all hosts make
them at the same moment. A host's wait is then its place in the queue, and it makes its last posts three times that long before the seal.
This orders the hosts with no word between them. It takes the shorter of its two waits, so that one outage does not count. The shorter of
two waits is twice as likely to be near 0, and so a factor of 3 leaves the keepers a third of their rate to spare.
A host makes the closing raise only if that fits after all the safe ones.

These figures are from a model, not from keepers: `TestLastPostsFitBeforeTheSealAtAnyRateOfTheKeepers` plays the real plan against a queue
of fixed rate, with a work phase of 10 minutes. The old plan is `experiments/host/fixed-rate-posts.patch`. A share is that of the phase which a host claims.

| hosts, posts a second | fixed rate: posts a host, late posts, mean and least share | measured (kept): the same |
| --- | --- | --- |
| 4,000, 5,000 | 6, 0, 0.998, 0.998 | 4, 0, 0.998, 0.996 |
| 100,000, 50,000 | 5, 0, 0.983, 0.983 | 4, 0, 0.996, 0.990 |
| 100,000, 10,000 | 5, 0, 0.983, 0.983 | 3.6, 0, 0.976, 0.933 |
| 100,000, 5,000 | 5, 48,951, 0.915, 0.813 | 3.3, 0, 0.955, 0.883 |
| 1,000,000, 50,000 | 5, 489,456, 0.915, 0.813 | 3.3, 0, 0.955, 0.883 |

The old plan wins where the burst just fits its 10 s, as the third row shows: the spare third is paid for in work. The new one's least share
falls to whoever was last in the queue twice. The margin is at most a quarter of the phase, which is enough while all hosts' posts take
up to a twelfth of it.
