# The timing rules of keepers, clients and relays, in full

The manual says what an operator or a host can observe: when [a keeper lags](../docs/faults.md#a-keeper-that-lags), when [a call is hedged](../docs/limits.md#late-calls), and [what a relay can do](../docs/relays.md#what-a-relay-cannot-do). This page has the finer rules behind that: first as of version 7, and then those of version 5. Nobody can set them, and the code is their authority. The reasons are in [Health means progress](lagging.md), [One hedge](hedge.md), [What a hedge may go by](hedge-by-facts.md), [One memory limit](one-memory-limit.md) and [Relays](relays.md).

## Version 7

| word | meaning |
| --- | --- |
| address | an IPv4 address, or an IPv6 /64 |
| known key | the operator's key, or that of a known host, or of any host that votes with weight. An owner's key counts in an order about such a host. |
| stranger | any connection, until a known key has changed the record by a post on it, or a host with weight has signed its stream. A key counts only for its latest connection. |

### Sizes

| what | limit |
| --- | --- |
| rows of a file that goes live | 1,048,576 |
| bans in an order; a ban's reason | 1,000; 200 bytes |
| the quota of a granted or payments key | `--quota` rows a day, refused or not; each order and new account adds 32. It is 1,000,000 by default, or 65 × (limit + 32) if that is less. The payments key, and a grant that states none, as before rules 6, have 10,000,000. |
| its transfers, leases, freezes and bans in one epoch | 400,000, and 8 more for each account. Each further hour adds 10,000. An order counts as at least 4, and a transfer that both credits and debits as 2. |
| the transfers and leases of all such keys in one epoch | 1.5 times that. The operator's own have no bound. |
| an owner's tokens; a host's instructions in an epoch | 16; 8, and one to close |
| an owner's orders in an epoch, or an hour of it | 16, plus 4 for each of its machines; and none after 16 refusals |
| changes of machines in those orders | 256, plus 4 for each machine |
| `claims` in one `ListHosts` | 500 |
| `hosts` in one `GetAccounts` | 25 |
| searched for one page | about 1,000 files by `ListHistory` or `ListStatement`, and 4,096 accounts by `ListAccounts`. So a page may be short or empty, and have a next one. |
| facts in one message of `StreamFacts` | 512, or 4,096 with `once` |
| a page of the feed | 8,192 items, of 64 epochs. A keeper keeps 128 MiB of small epochs for it in memory, and 4 million items of large ones in `feed/`, at up to 100 bytes each; always at least two epochs. |
| facts in one request for proofs | 8 |
| statement lines in one request for a proof | 100 |
| a page of weights | 4,096 rows |
| questions that a keeper carries to others | 8 at a time, with answers of 1 MiB |
| request headers | 8 KiB |

### Memory

`assay keeper --memory` is the one memory limit, of at least 1 GiB. The default is `GOMEMLIMIT`, or else three quarters of the machine's or container's memory. Set it if the machine runs anything else.

| part of the limit | is for |
| --- | --- |
| 30% | garbage, and the program's code |
| up to 40% | connections, at 96 KiB each. The open-file limit, less 384, also bounds them. |
| as much as it takes | the record |
| up to 25%, or 50% with several classes | samples being checked: each takes its cost under `argon2id`, and 64 MiB under a module. With too little, some threads check none. |
| up to 12.5% | trials of modules as an epoch opens, for all classes together |
| the rest, and at least 10% | calls |

So a keeper stays within its limit while the record, connections and samples need under 60% of it. The record grows with funded hosts and owners' machines, and in the open epoch by about 220 bytes for each transfer, 50 for each lease and 1,100 for each order. Once those take a quarter of `--memory`, the operator's own transfers and leases get `OVERLOADED` until the epoch settles. Lists keep up to 50 MB of accounts' earlier states, and 4 KB more for each account. Socket buffers and the file cache are outside the limit. The keeper paces its own garbage collection unless `GOGC` is set.

### What a call costs

A keeper reserves memory for a call before it reads the body: 32 KiB, and a multiple of the body and the answer. A body of unstated length counts as the largest allowed.

| kind | calls | largest body |
| --- | --- | --- |
| ballots | `PostBallot` | 128 KiB |
| openings | `PostOpening` | 256 KiB |
| claims | `PostClaim`, `PostNote`, `PostGoodbye`, `PostInstruction`, `PostEnrolment` | 2 KiB |
| orders | `PostOrder` | 2 MiB |
| polls | `Watch`, `GetBriefs`, `GetProgress` | 64 KiB |
| operator's calls | `Reshare`, `Prepare`, `Renew`, `Vouch` | 1 MiB |
| questions | `Ask`, through a relay | 2 MiB and 1 KiB |
| batches | a relay's `Forward` | 4 MiB, and 1,024 fields |
| batches of notes | a relay's `PassNotes` | 521 KiB, and 1,024 notes |
| feeds, lists of relays | `Follow`, `OfferRelays` | 512 KiB |
| streams and feeds of bulletins | `StreamBulletins`, `FollowSigner` | 1 KiB |
| subscriptions, exports, downloads | `StreamFacts`, `Export`, files of results | 2 KiB |
| reflections, scrapes, look-ups | everything else | 4 KiB |

Exports share a tenth of the memory limit, and take 16 MiB and 600 bytes for each account, order ID and cutoff. One that needs more runs alone, so a slow reader delays the others. One that stalls for 5 s while another waits is ended.

### Decoding

Two bytes of protobuf can decode to hundreds. So a message is refused if its structs and lists would take more than this, apart from the contents of its strings and bytes:

| message | room |
| --- | --- |
| a refusal, or a roster that keepers exchange | 1 MiB |
| a client's binary request | 8 MiB |
| a message of the log, or a proposed entry | 16 MiB |
| an answer to a client or relay | 64 MiB |
| a row of an archive | 64 MiB, and 16 times its size |
| a checkpoint that a keeper asks for to replay an epoch | 512 MiB |

A message between keepers may have an eighth of `--memory`, up to 512 MiB, and one of proofs 32 MiB. Any one part of an archive's file that it fetches may unpack to a tenth of `--memory`, or 1 KiB for each account and order if that is more. Each keeper may send another proofs for 16 epochs that are neither kept, open nor next.

A relay copies a weight table of up to 4,194,304 hosts. With more, validators get their briefs from the keepers, 10 s late.

### Pools

| pool | share of the memory for calls | who may use it |
| --- | --- | --- |
| first calls | 8/32 | any connection, up to 256 KiB |
| known hosts | 15/32 | a connection, up to 1 MiB for each of its known keys |
| shared | 8/32, at most 768 MiB | any call |
| refusals | 1/32, at most 128 MiB | a call that found no room |

A call tries the first three in order. Outside the known hosts' pool, one address can take 38%, and `n` greedy ones leave about `1/n` free. A call that finds no room gets `REASON_OVERLOADED`, or its connection is closed if even that finds none.

A call has *stalled* if, in 5 s, its client sends under 4 KiB or reads under 64 KiB. Once a pool is over half full, the keeper closes stalled calls' connections.

### Cores

| client | share of the keeper's cores |
| --- | --- |
| the strangers at one address | an eighth, and less while all strangers want over a quarter |
| a connection with known keys | a further eighth for each key |
| a listed relay | as much as 128 known keys, and the same for memory. Strangers behind it get half of that memory. |
| all reads of the record | a half |
| all requests for proofs, but of weights that are signed already | 5% of one core |

A client over its share is slowed, not refused. Among the strangers of one address, the connection that has caused the least work goes first. A client is [charged](tuning.md#cores) about 0.1 ms a call, 0.25 ms a look-up in the archive, 0.75 ms more for a ballot of a settled epoch, 1 ms for a proof of weights and 2 µs for each row of it, 0.2 µs for each later change that a look-up leaves out and 4 ns a byte, and can save up half a second. So on 8 cores, one address may make about 8,000 small calls a second, or export 250 MB a second.

### Pace of posts

Posts wait in one queue. A post is *under way* from when it leaves that until this keeper has applied it.

| what | limit |
| --- | --- |
| posts under way | as many as finished in the last second, plus 1,024, and at most 16 MiB |
| one key's posts under way | 16 ballots, 256 operator's orders of up to 4 KiB (4 with one ID) and 4 others; then "retry in 100 ms" |
| a new post's expected wait, once the queue has not been empty for 5 s | 20 s; then "retry in 3 s" |
| the actual wait of any post but a newcomer's | 25 s; then the same |

Known keys' other posts go first, then ballots, then newcomers' posts, and each gets at least one turn in eight. Within each, addresses and their connections take turns. A post that cannot count never enters the log.

If a seal has over 256 newcomers, and over one for every 8 known hosts, newcomers' posts wait until 99.5% of known hosts have a verdict. That wait ends within 10 s of the seed, and a twelfth of the validation phase.

### Rations

One keeper can make the others store only so much. Posts and rulings are *useful* if they change the record, as a refused order does by becoming void.

| what | ration |
| --- | --- |
| its proposals for the log | 64 MiB at each keeper, refilled by 8 KiB a second and by twice the useful bytes of all keepers |
| its entries as leader | that, times the number of keepers; then it is replaced |
| proofs of the open epoch | 128 MiB, and two of the largest proofs for each claim |
| proofs of all earlier epochs; of all later ones | 128 MiB each |

### Connections and time

| what | limit |
| --- | --- |
| connections to its peer port that are not yet known to be a keeper's or a checker's | 64 |
| connections to a port for metrics, profiles or enrolment | 64 |
| TLS handshakes computed at one time | one for every two cores; addresses take turns, and wait at most 15 s on the API |
| calls on one HTTP/2 connection | 4,096 |
| a TLS handshake, or an upload that makes no progress | 30 s. Progress is 512 bytes in frames. In HTTP it is 4 KiB, in whole TLS records. |
| `wait_ms` | 30 s; more is cut to the limit |
| a call, until its answer is read | 60 s; `Ask` 3 minutes; `Export` and downloads 1 hour; `StreamFacts` none |
| an idle connection | 5 minutes |
| waiting posts, polls and streams once the keeper has lost its leader | at most 1 s, then `REASON_UNAVAILABLE` |
| a post that does not appear in the log | 15 s, then `REASON_UNAVAILABLE` |

At the limit, a new connection displaces the longest idle one, or else the newest, of the address that has the most.

Keepers replace a leader that is silent for 0.5 s. The record's protocol has the other times, and how they stretch.

### How the client picks a keeper

Hosts, commands and the Go package `client` rank the keepers, or the relays, by a hash of their own, and call the first. They go back to it a minute or two after a move.

The client moves on as Retries advises, and stays with an overloaded keeper for 4 s, or up to a minute if that recurs. It gives a try up after 30 s of silence. A call goes on for 10 s after its first failure, with random pauses that grow from 50 ms to 3 s. When a quorum returns while two keepers still refuse, a client may take 6 s to find it, or longer if they ask it to wait.

A host keeps two *paths*: connections to servers in different sites, if the operator has stated those. With up to 10,000 hosts it keeps three, if that leaves each server at most 8,000. Bulletins and closing notes take all of them.

The client honours `HTTPS_PROXY`, with an `http://` or `socks5://` URL, and `NO_PROXY`. Keepers and relays call keepers with no proxy. A keeper's address in the network file may be a TCP forwarder's, and is kept through changes of keepers. If a forwarder loses a dial in an outage, a relay or a client dials again within 4 s. A client takes 7 s before its first answer, and 15 s in a crowd.

### Late calls

A late call is copied to the next server, in another site if there is one, and the first answer counts. The *delay* is three times the client's quickest answer, and at least 250 ms. Its *patience* is an eighth of the open phase, from 2 s to 30 s.

| a call's server | the copy leaves after |
| --- | --- |
| has lied, or its stream has fallen behind | no time |
| answers no ping | the delay, and 0.05 ms for each host of one server, up to 2 s more. A client with streams waits at least 2 s, unless the next row says less. |
| answers pings | 2 ms for each host of the network: at least the delay, and at most the patience. An upload gets the patience, and 250 ms for each KiB. Openings and ballots get at least 0.2 ms a host, up to a quarter of the window or 150 s. |

- Each further copy waits longer. While servers answer pings, a client may lose three copies at once, and one more every 10 s. A full uplink, or other servers that are as slow, hold a copy back. Exports and parts of a module leave only a silent server.
- A host's late call keeps to its paths for 2 ms a host, up to 15 s or a quarter of a post's time, before it dials a further server. A new host's has all of that, and so has one from each sign of life on a path, until it is overdue.
- After a claim that took 250 ms longer than a reading of the clocks, a host sends its next by all paths.
- A post that finds the keepers' queue full waits up to 2 ms a host, and at most the patience. It goes on until its deadline.
- **The longest wait of a post,** while one listed server is sound and the rest are frozen, down or out of service, and even if every connection is dead: three quarters of the time that it has left, 1 s, 0.5 s for each server and 0.1 ms for each host. One that is overdue, as in an outage, counts as having a minute left. Round trips come on top.
- A server with no room holds a post for at most a quarter of the time left. One that answers pings and drops the post holds it for at most half, or 2 s, unless the delay is longer or the client's uplink is full.

### A keeper that lags

A keeper can answer the others and still get nothing done. So each compares itself with them, and *lags* if, for 2 to 10 s, it applies nothing, gets under a quarter of the processor time, has round trips of over 1 s to a majority, or cannot store proofs. It also lags while it is 10 s behind, stays on one entry for a minute, or does not know record time. [The journal](tuning.md#a-keeper-that-lags) has the exact rules.

It then fails `/readyz` with the reason, gives up the lead, and answers `unavailable` until it has caught up. Only the status, metrics, vouching and renewals still work. A load that slows all keepers alike makes none lag. Nor does a bad link to the leader alone: that keeper fails `/readyz`, but serves through the others, with posts that take up to 1.5 s. An archive that hangs stops a keeper once three settled epochs wait for it.

### Pace

A relay sends no faster than the keepers answer. Calls wait in the relay, where addresses take turns, and known hosts have places of their own. It resends what an overloaded keeper refuses, and refuses calls only when its own memory is full.

| calls | largest request | at the keepers at once |
| --- | --- | --- |
| `Watch`; `GetBriefs` | 1 KiB; 24 KiB | 4,096 |
| claims | 1 KiB | 8,192 |
| ballots | 64 KiB | 2,048 |
| openings | 256 KiB | 512 for each keeper |
| orders | 2 MiB | 1 |
| instructions, enrolments, goodbyes | 1 KiB | 512 |
| lists, facts and pages of the feed | 4 KiB | 16 |
| other look-ups | 4 KiB | 64 |
| either, once a keeper says that it needs its bucket | 4 KiB | 64 more |

With over 16 relays, each keeps fewer at the keepers, down to an eighth. Batching adds up to 20 ms, or 100 ms while keepers are slow or a poll has no news.

A relay passes over a keeper that is silent for 1.5 s, or [sooner](tuning.md#pace) if the others are clearly faster. With nothing to pass on, it looks only every 2 s. One that no keeper has served for 3 s answers only the look-ups that need no quorum.

### Streams of bulletins

`StreamBulletins` sends the newest bulletin at once, then each that has a new `revision`, and otherwise the newest every `beat_ms`: 1,000 to 30,000, and 15,000 by default. The revision of `PHASE_CHALLENGE` waits for the beat, since the challenge follows at once. The heaviest hosts get a revision first, and streams that are marked `spare` last. A server with no bulletin yet refuses as `UNAVAILABLE`.

The Go client keeps a stream on each of its paths, and reads the clocks at each one's start, 6 to 12 s before each seal, and at least every hour. A running record has an entry every 5 s. So a stream is late if its newest bulletin is over 10 s old when its beat is due. The client ends it at once if its server is silent, and otherwise 30 s later. It replaces that server if another stream is on time, or if a new stream does not open within 30 s. Its calls leave a server that is 2 s behind another with a revision. Each limit grows by 0.2 ms for each host of the network.

It takes briefs from one keeper, since a ballot that rests on false ones is refused. [No duty ends on that word](briefs-on-one-word.md).

While it has no stream, as under rules 6, it polls by both paths. It works on the first challenge that it can verify, and acts on all other news once two keepers have given them.

### The record's batches and timers

A keeper sends each of its items to all, and each holds it until it is committed. Offers carry only links. Keepers tell all which items of over 16 KiB they hold, and the leader offers those only while one majority holds all of them that it has offered. After 0.5 s a holder reminds the leader of an item, or reminds all if it is its own or it leads, and sends it to those that lack it. It repeats that ever less often, and gives the item up once one leader has had it for 15 s. Each keeper has a ration of 64 MiB, which refills by 8 KiB a second and by twice the bytes that the ledger found useful. What another passes on for it counts twice. What the leader sends counts as one part in as many as there are keepers.

A keeper that lacks part of a certified chain asks any other for the links, back from the certified point, and then for the items. Hashes check both. One that has taken over 0.5 s to answer is asked last for committed entries, for ten minutes.

The times after which keepers [complain of a leader](../docs/protocol-record.md#complaints) stretch, so that no leader is left for what no other could do sooner:

- They are at least three of a quorum's round trips and 1 s. They do not run while a needed keeper takes a snapshot.
- They pause while a base arrives, over 1 MiB a second is committed, or a majority's disks are slow, for up to 8 s and 12 of those disks' writes.
- They double when a leader that is heard fails, or a second fails within 10 s: up to 64 times, or 4 times for silence. A view that fails at once doubles nothing. They halve again when they have not been needed for 10 s or more.
- After a leader has come back from a silence, half as much again is allowed for 30 s.

A new generation under the same leader does not restart them. A faulty leader can delay each batch by just under these times, and stay.

### When a keeper halts

Each beat also has the sender's hash of the last entry that both keepers have committed. A keeper halts if two others dispute its hash (one, in a pair), or if it is shown a commit or a sealed snapshot that its committed chain contradicts. [The floor](floor.md) has since widened these rules. A lone keeper's old disk halts only itself: neither its word nor a commit of the time when it was alone counts with a keeper that has another roster by now. A keeper that halts beats for 0.3 s more, so that the others halt too, and does not start again. Once the others have compacted past a fork, only the archive can show it.

## Version 5

### What a call costs, in memory

A keeper reserves memory for a call before it reads the body, and frees it once the answer is sent. It reserves 32 KiB, plus
what the table adds, plus four times the answer if that is over 4 KiB. A body of unstated length counts as the largest allowed,
and over HTTP/2 it is read before the call begins.

| kind | calls | largest body | adds |
| --- | --- | --- | --- |
| ballots | `PostBallot` | 128 KiB | 4 × body |
| openings | `PostOpening` | 256 KiB | 4 × body |
| claims | `PostClaim`, `PostGoodbye` | 2 KiB | 4 × body |
| orders | `PostOrder` | 2 MiB | 64 × body |
| polls | `Watch`, `GetBriefs`, `GetProgress` | 64 KiB | 8 × body |
| operator's calls | `Reshare`, `Prepare`, `Renew`, `Vouch` | 64 KiB | 64 × body |
| questions | `Ask`, through a relay | 2 MiB and 1 KiB | 3 × body. Room for briefs is taken before a keeper is asked, and is held until it answers. |
| batches | a relay's `Forward` | 4 MiB, and 1,024 fields | 4 × body, 64 × any order in it, and 4 × each part of the answer while that is sent |
| feeds | a relay's `Follow` | 512 KiB | 64 × body, and 4 MiB |
| lists of relays | `OfferRelays` | 512 KiB | 64 × body |
| subscriptions | `StreamFacts` | 2 KiB | 256 KiB |
| exports, downloads | `Export`; files of results | 2 KiB | 16 MiB |
| reflections | gRPC reflection | 4 KiB a message | 1,280 KiB |
| scrapes | `/metrics` | 4 KiB | 1 MiB |
| look-ups | everything else | 4 KiB | 16 × body |

An export also holds two checkpoints, counted at 600 bytes for each account, order ID and cutoff in them. Exports wait their turn for a tenth of
the limit, and one that needs more runs alone, so a slow reader then delays other exports at that keeper. One that stalls for 5 s while another waits is ended, and so is its connection if that has stalled too. A relay passes checkpoints on in parts.

### Pools

The memory for calls is divided into four pools. A call tries the first three in order.

| pool | share of that memory | who may use it |
| --- | --- | --- |
| first calls | 8/32 | any connection, up to 256 KiB |
| known hosts | 15/32 | a connection, up to 1 MiB for each of its known keys |
| shared | 8/32, at most 768 MiB | any call |
| refusals | 1/32, at most 128 MiB | a call that found no room, until its refusal is sent |

No address can fill a pool. Outside the known hosts' pool, an address gets more only while its share of the pool is at most the square of the
share that is free. So one address alone can take 38%, and `n` greedy ones leave about `1/n` free. In the shared pool, a connection's own use
counts twice, so it can take only 27%. One large call may go beyond that, and shuts out no small one on another connection.

A call that finds no room is refused with `REASON_OVERLOADED`, and told to wait 1 s. If there is no room for the refusal either, the
connection is closed. Refusing a [framed call](../docs/api.md#framed-calls) takes no memory, because the keeper stops reading that connection until the refusal is sent.

A client cannot hold memory by being slow. A call has *stalled* if, in 5 s, its client sends under 4 KiB of the body or reads under 64 KiB of the answer. Once a pool is over half full, the keeper closes the connections of stalled calls in it.

### Cores

Each client has a share of the keeper's cores. All strangers at one address share an eighth of them. A connection gets a further eighth for each of its known keys.
A listed relay's connection counts as 128 known keys, for cores and for memory. Its batches of strangers' questions, which it marks with the header `Assay-Strangers`, leave half of that memory free, and half of the known hosts' pool.

All strangers together get a quarter of the cores. While they want more, every address's share falls, at most to an equal split. So an address that needs little waits for no other.

A client that is over its share is slowed, not refused: the keeper stops reading from it and writing to its streams until it is back within the share.
An idle client can save up half a second of its share.

| work | is charged as |
| --- | --- |
| a call, answered or refused | 0.1 ms; an opening or a ballot 0.2 ms; a scrape 2.1 ms |
| a byte that is sent or received, or of the memory that a body takes | 4 ns |
| a read of the socket | 0.005 ms |
| a TLS record or an HTTP/2 frame of any kind that the client sends | 0.01 ms |
| a message of a stream; a frame that cancels or pings | 0.02 ms |
| a file searched by `ListHistory` or `ListStatement` | 0.02 ms, and for a statement 0.6 µs for each of the account's lines in it |
| a page of `ListAccounts` | 0.4 µs for each account that it may search. That is up to 4,096, so a page may be short, or empty, and have a next one. |
| a host read for a download | 0.003 ms |
| each search by `GetBriefs`, which searches about four times a second while it waits | 0.005 ms, and 0.05 µs a claim, or 1.05 µs with `validator` |

So on 8 cores, one address may make about 8,000 small calls a second, or export 250 MB a second.
Besides that, all reads of the record together use at most half of the cores, and all requests for proofs 5% of one core.

### How the client picks a keeper

Hosts, commands and the Go package `client` all work alike. Each client ranks the keepers by a hash of its own, and sends all its calls to the first. When it moves to another keeper, its long polls move with it.
It closes the old connection once the other calls on it have ended. The same holds for [relays](../docs/relays.md).

| what happens | what the client does |
| --- | --- |
| a dial is refused | tries the next keeper at once |
| a connection breaks | dials the same keeper once more |
| `REASON_UNAVAILABLE` | tries the next keeper at once. If that refuses too, the client stays for at least 1.2 s before each further move. |
| `REASON_OVERLOADED` | spends a hedge on moving to an open connection, or else asks the same keeper again. It moves once a call has been refused for 4 s, or for half its patience if that is less. Each further stay is twice as long, up to a minute. Calls that run into their deadlines add up, until one is served. |
| an answer or a dial is [late](../docs/limits.md#late-calls) | sends the call to the next keeper too, and moves there if that answers first |
| nothing arrives for 30 s | gives that try up. If bytes do arrive, it has 30 s more for each KiB of the request, and twice the patience below. |
| a connection is lost during a long poll | closes it after 6 s. Behind a proxy it takes up to 30 s. |
| the keeper does not know the call | returns `REASON_MALFORMED` |

- If a call's deadline ends first, it is not sent again. The client hedges a call for the status in its place, and the next call counts the time that this one waited. `Close` ends that.
- A minute or two after a move, it goes back to its first choice, if that says within 5 s that it is ready.
- Between tries, a call pauses for a random time that grows from 50 ms to 3 s. If every server's port is closed, it starts at 0.2 ms a host. If the refusal's `retry_after_ms` is longer, it pauses for 1 to 1.5 times that.
  So when a quorum returns while two keepers still refuse, a client may take 8.4 s to find it, or longer if they ask it to wait longer.
- A dial has 30 s for the name server, any proxy and the handshake together. While it gets no TCP reply, a fresh one is started every 3 s. Relays and keepers dial keepers in the same way.
- The loss of an idle connection is noticed in 6 s.
- With 32 relays or more, those 3 s and 6 s are multiplied by the number of relays divided by 16. So are the 2 s of a new client's first dial.
- A call goes on for 10 s after its first failure, and a try that has begun by then runs to its end. If no relay has served it, it waits for a [later list](../docs/relays.md#running-them): 2 s after the last keeper was asked, and 15 s at most.
- Before its first call to a keeper, a client asks every keeper for the roster. It waits up to 3 s for a majority, and 250 ms more for the rest. While in use, it asks one other keeper at least every 10 minutes.
- A client that calls the keepers, and has made no `Watch` for 30 s, makes one beside its next call or its stream. So it follows the roster and the relays.
- A call to one chosen keeper, as in `assay keepers`, fails once that keeper has sent nothing for 6 s.

The client connects through the proxy that `HTTPS_PROXY` names, with an `http://` or `socks5://` URL, and honours
`NO_PROXY`. A keeper's address in the network file may be a TCP forwarder's, and is kept through changes of keepers.

### Hedges

> **Later:** [One scheduler](one-scheduler.md) replaced these rules. [The manual](../docs/limits.md#late-calls) has today's.

The *delay* is three times the client's quickest answer, and at least 250 ms. It grows only after two slow answers, if a hedge was no quicker. *Hosts* is the larger of the weight table and the open epoch's claims.

| a try | is late after |
| --- | --- |
| whose dial has no reply | the delay |
| on whose connection nothing arrives | the delay, and 0.05 ms for each host of one server, up to 2 s. The first handshake after a move gets twice as long. |
| on whose connection bytes have arrived | that, and three times the time until the last of them. Servers send some while a handshake queues, and the client pings while a call does. |
| at the latest | the *patience*, and the delay for each KiB of the request. A call that moves under 1 KiB has at most 2 ms a host. |
| behind others that are stuck at the same step | three times as long for each quarter of the servers, or nine if they have been sent |

- A silent dial or handshake has at most 4 s, and [less among many servers or near a deadline](bugs/102-waits-without-a-deadline.md), but a new client's first gets 2 s more than the table says. Once every server's port was closed, a dial gets 2 ms a host more, up to 15 s.
- The patience is an eighth of the open phase, from 2 s to 30 s, or 5 s until the client has seen an epoch. For an opening or a ballot it is at least 0.2 ms a host, up to a quarter of the window or 150 s.
- A hedge first times a round trip, and sends the call only once the other tries are late by three times that, or nine for an upload on a full link. So a full uplink, or servers that are all short of CPU, get no second copy.
- A client may lose three hedges at once, and one more every 10 s. One that wins costs nothing, nor does one from a server that answers no ping.
- A host that calls keepers directly keeps a second connection, [to check the first](../docs/security.md#one-faulty-keeper). Its poll for the challenge and its closing post go to [up to three servers](spare-copies.md) at once.
- A copy that is asked to wait under 250 ms is sent again to the same server, for up to 1.2 s.
- Streams and parts of a module are not sent twice. After a quiet second, a call for the status is hedged in their place.
- An order that was sent twice is carried out once, and may be answered as `repeated`.

### Proofs

The log holds an opening's outputs and the SHA-256 of its proof. The proof, which only audits read again, is kept beside it.

| when | who has a proof |
| --- | --- |
| before its opening is proposed | three keepers, in `openings/` in the data folder: the one that took it, and the two that have the least left to acknowledge |
| after a keeper starts | that keeper too, since its disk may be an old one. It serves meanwhile, but is not ready. |
| before the voters change | a majority of the new roster |
| before a new keeper joins | that keeper, for the settled epochs within its retention. It gives up after a minute in which no keeper could supply any. |
| after settlement | every keeper, in its archive, until its own [retention](../docs/limits.md#retention) ends. One that was refilled asks all others for those epochs. |

A keeper that acknowledges no proofs for 0.3 s is passed over until it has caught up. So a pause or a hung disk delays
openings once, by that long. A keeper that is known to be down delays none. A damaged or unreadable copy in `openings/` is fetched again, and stops nothing.

Gathering a settled epoch's proofs needs any three keepers, and holds up neither the log nor the next epoch. An export
with openings waits up to 20 s for it, and then answers `unavailable`. A proof that no keeper has any more is counted in
`assay_keeper_unfound_proofs`. Its epoch can be exported only without openings, and no verdict or payout depends on it.

A keeper that starts is ready once it has every proof that any keeper has, so the next disk can then be replaced. While a proof that it
lacks may be on a keeper that does not answer, it waits until that one returns or is removed.

### A keeper that lags

A keeper can answer the others and still get nothing done. Keepers tell each other five times a second how far they have
applied, how much processor time they have lost, and whether the other's messages arrive. A link is *sound* if beats with a round trip
under 1 s, and probes of 1,600 bytes on the connection for entries, pass both ways. Each compares itself with the voters that it hears, and *lags* if:

| it | for |
| --- | --- |
| applies nothing while most others are ahead | 2 s |
| applies nothing while any other is ahead | 10 s |
| applies entries, but stays behind most others by 10 s | up to 10 s more |
| runs under a quarter of the time while most others run freely | 2 s of lost time. One pause counts for at most 1.3 s. |
| has not run its replicated log at all, as when a read of the disk hangs | 5 s |
| stays on one committed entry, whatever the others do | 60 s |
| lacks sound links to a majority or to the leader, while another keeper has them | 4 s |
| gets no answer from a majority of the stores of [proofs](../docs/faults.md#proofs), while another keeper does | 4 s |
| has started, and does not know record time. It learns that from a majority of clocks that agree, or from a keeper that knows it. | at once |

The first three limits grow by the time of three writes on the quickest majority. So an entry that takes every keeper up to a minute, or a load that slows all alike without stopping one for 5 s, makes none lag. Heavy
overload seldom hits all alike: it takes keepers out in turn, and moves the lead. An archive that
hangs stops a keeper from applying once three settled epochs wait for it.

A keeper that lags fails `/readyz` with the reason, and hands over the lead. It answers `unavailable` to every call,
also to those under way, so its hosts move to the others. Only the status, metrics, vouching and the renewal of
certificates still work. It goes on voting and storing entries if it can, and serves again by itself once it has caught up.

A leader also resigns once an entry has been overdue, or the time unknown, for 5 s, if another keeper has sound links and knows the time.

Each such resignation doubles that keeper's limit, up to 80 s, until 5 minutes pass without one. So does each term past the second that its election took. The limit also grows by the time of three writes on the quickest majority, and no election begins until a majority have stored their votes of the last. So disks that are all slow cause only a few elections.

### Exports through a relay

An export through a relay ends well only with the right epoch's last checkpoint, after that checkpoint's last entry and all its facts. Otherwise the client goes on from another relay:

| if a relay | then |
| --- | --- |
| ends the export early | It becomes the last choice. |
| sends nothing for 40 s, or falls that far behind 8 KiB/s | It becomes the last choice. The next gets twice as long, up to 320 s. |
| is not ready | It is left only for a relay that is, since one keeper can serve a settled epoch. |
| refuses it for good | Every other relay is asked once. |
| has sent a beginning that the keeper does not confirm when the export [resumes](../docs/api.md#exports) | `Export` ends with `client.ErrExportAgain`. `assay export` begins its file again, up to four times in all, and fails if it writes to standard output. |

### Pace

A relay sends no faster than the keepers answer. It gathers questions into batches by kind, and each kind may have only so many at the keepers at once. The rest wait in the relay, where addresses and connections take turns.

If a keeper is overloaded, the relay waits and sends again, so a host uploads only once. When the relay's own memory is full, it refuses calls before reading them, as a keeper does.

| kind | calls | largest request | at the keepers at once | least gap between batches |
| --- | --- | --- | --- | --- |
| polls | `Watch`; `GetBriefs` for what the relay may not answer | 1 KiB; 24 KiB | 4,096 | 10 ms |
| posts | claims and goodbyes; ballots | 1 KiB; 64 KiB | 2,048 | 10 ms |
| openings | `PostOpening` | 256 KiB | 512 for each keeper | 20 ms |
| orders | `PostOrder` | 2 MiB | 1 | none |
| look-ups | all others | 4 KiB | 64 | 1 ms |

- While keepers are slow, the gap grows to half of the time that the kind's last batch took, up to 100 ms. It is always that long for polls that bring no news, or name their keeper.
- A batch goes at once if it has 512 questions or 512 KiB. It goes to the ready keeper with the fewest questions under way.
- A list has at most 1,000 relays. If it has more than 16 when a relay starts, that relay keeps fewer questions at the keepers, in proportion, down to an eighth.
- Connections on which a known host has posted have these limits to themselves. All other connections share a second set. A host that has just moved is among those until its next post. They get at most half of the relay's [room at a keeper](../docs/limits.md#cores).
- Long polls wait in the relay. A keeper hears of one only when there is news, or its time is over.
- If a keeper sends nothing for 1.5 s while the relay runs on time, its batches go to the other keepers. Openings that were encrypted to it go back to their hosts, which encrypt them to another.
- The same happens sooner if a keeper is silent, not ready or behind in the log for 250 ms, and a majority is not. From the seal on, it has 0.2 ms a claim more, up to 1 s. So it does for a deposed leader, and if it leaves a batch of known hosts' posts unanswered, while a majority each answer a later one in a third of that time. For the next 5 s it gets no posts, and only the questions that name it.
- A relay that no keeper has served for 3 s refuses all calls but the look-ups that one keeper can answer alone, such as those of settled epochs.
