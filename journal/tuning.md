# The timing rules of keepers, clients and relays, in full

The manual says what an operator or a host can observe: when [a keeper lags](../docs/faults.md#a-keeper-that-lags), when [a call is hedged](../docs/limits.md#late-calls), and [how a relay paces its calls](../docs/relays.md#pace). This page has the finer rules behind that, as of version 5. Nobody can set them, and the code is their authority. The reasons are in [Health means progress](lagging.md), [One hedge](hedge.md), [What a hedge may go by](hedge-by-facts.md), [One memory limit](one-memory-limit.md) and [Relays](relays.md).

## What a call costs, in memory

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
| questions | `Ask`, [through a relay](../docs/relays.md#pace) | 2 MiB and 1 KiB | 3 × body. Room for briefs is taken before a keeper is asked, and is held until it answers. |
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

## Cores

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

## How the client picks a keeper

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

## Proofs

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

## A keeper that lags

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

## Exports through a relay

An export through a relay ends well only with the right epoch's last checkpoint, after that checkpoint's last entry and all its facts. Otherwise the client goes on from another relay:

| if a relay | then |
| --- | --- |
| ends the export early | It becomes the last choice. |
| sends nothing for 40 s, or falls that far behind 8 KiB/s | It becomes the last choice. The next gets twice as long, up to 320 s. |
| is not ready | It is left only for a relay that is, since one keeper can serve a settled epoch. |
| refuses it for good | Every other relay is asked once. |
| has sent a beginning that the keeper does not confirm when the export [resumes](../docs/api.md#exports) | `Export` ends with `client.ErrExportAgain`. `assay export` begins its file again, up to four times in all, and fails if it writes to standard output. |

## Pace

A relay sends no faster than the keepers answer. It gathers questions into batches by kind, and each kind may have only so many at the keepers at once. The rest wait in the relay, where addresses and connections take turns.

If a keeper is overloaded, the relay waits and sends again, so a host uploads only once. When the relay's own memory is full, it refuses calls before reading them, as a keeper [does](../docs/limits.md#pools).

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
