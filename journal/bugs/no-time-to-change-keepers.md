# In a short work phase, a keeper that hung near the seal cost its hosts a quarter

**Found by** a model's independent test of hosts and clients. It was in 12f23fd too.

**How it showed.** With a work phase of 100 s, a follower was paused 5 s before the seal. Its hosts scored 14,800, and the others 19,800.

**Cause.** The [safe post](../seal-margin.md) left a sixtieth of the phase to change keepers, and at least 1.5 s. A client needs 2.5 s and a handshake. So
under about 150 s the safe post missed the seal, and the one at 75% stood.

**Fix.** If the safe post has less than 3.5 s to spare, a reserve post comes 2 s before it, provided that this is in the last quarter. That is so
for phases of about 14 to 210 s. In a shorter one, the post at 75% is already as late as a change of keepers allows. The tester's hosts now all score over 19,100.

**Set aside.** Moving the safe post would cost 2 s more of work whenever the closing post is lost, which is a tenth of a phase of 20 s. Under 14 s
it would also displace the second early post, and bring back [another bug](one-slow-post-cost-a-quarter.md).

**Test.** `TestAKeeperThatHangsNearTheSealCostsAHostLittle`. Three tests of a 60 s phase follow the new plan: two count five posts, and
`TestHostRaisesToWhatADebitNearTheSealLeaves` debits a second earlier, since the reserve post would have staked the funds.

**Cost.** One more post from each host in those phases. Machines that share a key share its eight posts a quarter, so they make no reserve post.
Two silent keepers in a row take 5.5 s to leave, which only a phase of over about 6 minutes allows for.
