# Bug 102: a frozen site or dropped connections cost hosts an epoch

Model testers showed the first five on real processes. Each test fails without its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With 10 of 30 relays frozen, a host that had five of them first lost its epoch. | Each silent server took a token, and tripled the next one's time. No wait knew the post's deadline. | A quarter of the servers count as one. A post's greetings share a quarter of the time that it has left, and it waits no longer than that for a token. | `TestTheLongestWaitOfAPost`, `TestAPostGetsPastFrozenServersInARow` |
| Connections that a NAT dropped cost 21 to 41%. | A hedge greeted the standbys on connections that had died too. | A late greeting races a new connection, which replaces the old if it wins. | `TestAPostMakesTheSealThoughEveryConnectionHasDied` |
| After an outage, hosts heard the challenge up to 11 s late. | A call did nothing while a search for relays slept. | It goes on trying. | `TestACallGoesOnTryingItsRelaysWhileItSeeksOthers` |
| Relays kept dead connections to keepers for 20 s. | A silent probe ended only the calls. | It closes the connections, once in each silence. | `TestARelayClosesADeadConnectionBeforeAPingWould` |
| A site that froze at the seal cost its hosts 3%. | All of a host's paths could end there. | Paths go to different address blocks or domains, as far as servers have room. | `TestAHostsPathsEndInSeveralSites` |
| That still held if relays shared a domain, or were nearly full. | A host could choose only among its first servers, which were random. | The servers form a ring by address, and a standby is at least a site's length away. Each gets as many hosts as before. | `TestPathsLeaveTheSiteThoughRelaysShareADomainOrAreNearlyFull` |
| In a test, the stated longest wait failed in 32 of 96 orders of frozen, stopped and refusing servers. | One refusal ended a race or stopped it from growing. The next began its count again, after a pause and a stay that knew no deadline. | All races and pauses of a post share one `deadline`, which gives each server one turn before any has two. The host adds no pause to the client's. | `TestTheLongestWaitOfAPostAmongServersThatFailInAnyWay` |

**What failed.** We first let every silent server go free of tokens and growth. But a starved server is silent too: with five that all took 1.8 s, 20 posts made 83 dials and up to 92 copies, where they had made two. A site is a part of the list, so it is the part that is silent, and not the number, that tells a lost site from a common cause. With up to five servers and no deadline near, as many hedges go as before.

We first raced a new connection as soon as a greeting was late. Behind an uplink of 256 kbit/s, the handshakes then kept 4 to 6 of 60 claims out of a phase of 15 s. Now that waits for a quarter of the time left, and no claim was lost in nine runs. The last came after 9 to 11 s, against 7 to 10 s before.

`TestAStandbyThatFailsIsReplaced` failed once under the race detector. By reading, the next poll could choose its paths before a failed standby was marked. It is now marked first.

Names that neither sort nor group by site, such as `relay-1` to `relay-6` dealt out in turn, told a client nothing, and 31% of hosts had one site. A host now resolves each name once, and those in one block are neighbours in the ring (`TestPathsLeaveTheSiteThatNamesOrTheirAddressesShow`). If the blocks show nothing either, any two servers may share a site, so no choice of two is safe. That stays a known issue. A site in the signed list would ask the same care of the operator as a name does, and a new format too.

**A reading of this,** by a model that wrote none of it. It holds for a client that is told nothing of sites. Left to try: a site in the signed list, which can be demanded where a habit of naming cannot.

The test of mixed faults then failed now and then. If the one sound server came first in a race, on a dead connection, another's refusal ended its turn with no redial. It now gets one. That alone was not enough, as the new connection ended the post on the old one, so the post is repeated there.

`TCP_USER_TIMEOUT` was not tried. It would end connections on a full uplink, and sees nothing behind a proxy.

The layers keep one job each: standbys get a copy at once, a race passes silent servers, failover passes those that refuse, and the host acts on what keepers say. A server that answers probes keeps its patience, since copies of queued posts are what made starved swarms collapse.

**Cost.** With 1,000 hosts and all ten relays starved to 2% from just before the seal, no pay was lost. But a host made 4.3 connections in place of 3.2, and the longest wait was 15 s in place of 9 (one run each). If all of many servers are silent, a client dials three quarters of them, where it dialled three. Near a deadline it dials all. A keeper that pauses for 1.5 s gets two handshakes from each relay.

## Overdue posts

A post that began after its published time had no deadline, though an outage may have moved that time. In the worst order it waited 60 s among nine servers, and 217 s among thirty. It now counts as having a minute left, and both tests of the longest wait have that case. Twenty of their orders failed before.

## What the deadline did not replace

Three parts were taken out in turn, and put back.

| taken out | result |
| --- | --- |
| the closing post's copies to standbys | Four tests failed. That post has less time than one hedge takes. |
| the move to an open connection after a refusal | One test failed. |
| avoiding servers whose dials hung | No test of the client failed. For posts the deadline does this, but polls and look-ups have none. |

## A starved swarm again

15,000 hosts, six relays and three keepers shared four busy cores, with a window of 16 s, so that most posts were overdue. Without a deadline for those they made 39,430 dials, and 14,511 claims were accepted. With it they made 38,703, and 14,218 were. That is one run each. [The case of 60,000](../starved-swarms.md) was not played.
