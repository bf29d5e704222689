# A large batch is ordered only once a majority holds it

## The problem

On links of 800 kbit/s, five sound keepers changed their leader about once a minute, and with only the leader's or only the followers' links narrow, sound followers complained.
Raft had passed the last two. The leader offered a batch as soon as it had it. One of 256 KiB is ten seconds on such a wire, and every later block waited behind it.

The followers' only defence was to stop their clocks while any bytes arrived, for up to 8 s. That was too short for an honest link, and it let a lying leader hold every post for 11.5 s by dripping bytes.
A follower cannot tell those two apart. So the cure had to be that a sound leader never blocks its own chain.

## The design

Keepers tell the leader at once, and all ten times a second, which items of over 16 KiB they hold. The leader offers those only while *one* majority holds everything that it has offered.
A follower's clock for such an item starts when a majority holds it. Small items go by none of this, and dripped bytes no longer excuse leaving them out.

## What was tried

Each row adds to the one before. The scripts are in `internal/lab/recordsim`.

| step | thin links, 9 seeds | narrow links of the leader | of the followers | all leaders slow |
| --- | --- | --- | --- | --- |
| before | elections | fails | fails | passes |
| wait for holders, but offer 64 KiB and half of the last second's bytes blindly | none | fails | fails | fails |
| no blind offers for 30 s after a slow item | | fails | fails | passes |
| stop at the oldest item that another majority holds | | fails | not looked at | |
| no blind offers at all | | passes | fails | |
| leave out keepers that lacked a committed item, until they have it; no leader complains of its own omission | | passes | fails | passes |
| stop only for a majority that is not behind | none | passes | passes | passes |
| dripped bytes excuse only large items | one seed fails | passes | passes | passes |
| stop listing an item 2 s before giving it up | none | passes | passes | passes |

## What it costs

With two keepers in a site, a batch from a far site has its four holders just as the leader gets it, so it loses nothing. One from the leader's site waits a round trip more: 200 ms in place of 120, at 80 ms between sites.
It takes about 110 lines and one kind of message. A lying leader now holds a small post for 2 s, and a large one still for 12.

## Wrong guesses

- **"Quick links can skip the wait."** The leader judged its links by what had just been committed. But 15 MB from two well-connected followers say nothing of the leader's own narrow link. An estimate for each sender might work. It would save 80 ms for a third of the large batches, and was not worth a second mechanism.
- **"A majority for each item is enough."** Blocks are stored in order. With two items held by two different majorities, nobody but the leader can store the second.
- **"Once it is committed, everyone has it."** A keeper outside the majority must fetch it first, and stores nothing until then.
- **"What a keeper has held, it holds."** A sender gave its own batch up after 15 s, just as the others got it, and the leader went on counting it.
