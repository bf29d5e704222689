# The operator states each server's site

**Decision.** `assay sites set` says which keepers and relays can be lost together. That travels with the list of relays, under a second signature. Clients no longer guess.

## The problem

A host keeps two or three paths for the challenge and its closing notes, and they must not all lie in one site. The client guessed sites in four ways: an address's /24 or /48, a name's parent domain, the block that a name resolves to, and failing those, a third of the names in sorted order. Each had been added for a layout that the last got wrong. With six relays named `relay-1-ams`, `relay-1-fra` and so on behind one proxy, the guess still left some hosts with all paths in one site.

## Where the fact goes

| place | verdict |
| --- | --- |
| A field of each keeper in the roster, and of each relay | A keeper that stays cannot change its entry, so a running network would have to replace every keeper to state their sites. |
| A field under the list's one signature | Hosts of version 6 drop the field, find the signature false, and would never follow a change of relays again. |
| Each server says its own site | A host must know before it dials, and a faulty server could draw every standby to itself. |
| A separate signed file with its own generation | It needs all that the list has again: the Paxos round, gossip among keepers, the feed to relays, and the stored copy at hosts. |
| **Beside the list, with a second signature over the list's hash** | Chosen. Earlier programs follow the list as before. |

The price is that anyone can strip the sites, and the list still verifies. We first meant to refuse a list without sites once one with them had been seen. But a change that reaches only a minority of keepers can be lost, and whoever had seen it would then refuse every later list. So a client keeps the last sites that it saw, and the operator's command prefers the copy that has them. A faulty relay can keep its own hosts from hearing of *changed* sites. That costs them something only if a site is then lost at a seal.

## Which standby

"Any server of another site" overruns a small site: with 29 relays in one and 1 in another, that one would get a connection from nearly all of 50,000 hosts. So servers are sorted by site into a ring, and a host prefers those that are at least a site's width from its own. Every server is then distant from equally many. If one site has over half of the servers, some of its hosts keep both paths in it.

## What it costs

A network that states nothing loses the guess. With 30 relays in three sites and two paths, 9 of 29 standbys share their host's site. The changelog makes stating sites a step of the upgrade. A network file that has sites cannot be read by programs of version 6, which refuse unknown fields. Hosts that already run are not affected.
