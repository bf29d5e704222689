# A leader that feigned slowness held posts, and two bad links deposed a sound one

**Found by** models that read this journal, at 42241152 and after.

**How it showed.** A leader that let no probe come back held all posts for 170 s. A sound leader that two followers could not reach was named as deposed after as long.

**Cause.** The only way to another leader was an accusation, so it had to wait until no excuse was left.

**Fix.** A follower whose proposals have been over 5 s late for 5 s says so in its beats. Two such followers have the lead passed on. Nobody is named, and no follower stops serving for it. The last leader that was so relieved stands only if no other can. Each relief doubles the second limit, up to 80 s, until 5 minutes pass without one.

| tried | result |
| --- | --- |
| Depose after 5 s. | Sound leaders were accused in four of five kinds of slowness. |
| Double the limit at once. | The follower then withdrew its own wish, and the bad links lasted 87 s. The limit is now fixed when a leader is first followed. |
| As above. | In virtual time, both faults end within 12 s. |

**Cost.** A network whose every proposal takes over 5 s has four more elections, and then one in about 90 s.

**What stays.** Some delay must, since a liar can be as slow as a sound leader may be: 5 s for each post, or 12 s once. It can know a challenge that much early. Beside a follower of an earlier release, the old limit of 170 s holds, or the new followers would leave a leader that goes on without them.

**Tests.** `TestOneFaultyLeaderThatFeignsSlownessIsSoonRelieved` and `TestTwoBadLinksDeposeNoLeader` failed before. `TestLeadersThatAreAllSlowAreRelievedEverMoreRarely` bounds the cost. `TestOneFaultyLeaderThatFeignsASlowLinkIsDeposedInTheEnd` now has an old follower, so that it still reaches the old limit.
