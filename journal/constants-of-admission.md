# Constants that 200,000 hosts cross: relays, admission and the client's schedule

This is by reading, with 20 to 40 relays and six keepers. None of these parts keeps anything from one epoch to the next, apart from open connections and a short cache, so **a year of history crosses none.**

| constant | where | at 200,000 hosts |
| --- | --- | --- |
| 131,072 claims a call | `checks/call.go` | It was crossed, and [is gone](bugs/145b-a-call-had-a-ceiling.md). |
| a quarter of the cores for strangers | `admit/strangers.go` | Crossed by any crowd that connects. [Idle cores](idle-cores.md) now take the rest. |
| half of the cores for handshakes, and 15 s in their queue | `listen` | A relay of one core needs 5 to 15 s for 10,000. With 20,000, some are dropped and dial again. |
| 96 KiB a connection in 40% of the memory; the limit on open files | `serve/server.go` | 20 relays have 20,000 connections each, which needs 4.6 GiB and more than 20,000 files. Use 40. |
| a wait of 20 s, or 25 s in all, in a keeper's queue | `admit/queue.go`, `posts/intake.go` | Openings take about 40 s. Relays' windows keep most of them out of that queue, and a refusal is repeated. |
| 16 MiB and 32,768 posts under way | the same | Reached in each burst. They only set the pace. |
| 16 ballots a key | `posts/intake.go` | Crossed by a host with 0.3% of the weight. It then sends 16 for each commit. |
| 3 s for a batch of notes; 64 batches for each other keeper | `relay/notes.go`, `uplink/notes.go` | With no relays, one keeper may have to pass on 65 full batches at once. A link that is slow just then loses some. That size needs relays anyway. |
| 350 ms for a crowd's turns at its notes | `client/note.go` | Reached at 10,000 streams a relay. More lose their last note. |
| 32,768 notes a round of the log | `core/notes.go` | A keeper's sixth is 33,334, so the freeze takes a further round. |
| 2 s of silence for a crowd | `schedule/terms.go` | Reached at 40,000 hosts a server, so only with no relays. |
| 3 s over which a crowd dials a server that was down | the same | Reached at 15,000 hosts. Handshakes then queue at the server. |
| 15 s for a crowd's first dials, and 30 s of silence for any try | `schedule` | Reached at 7,500 and 15,000 hosts. Relays that are silent for longer [are taken for dead](bugs/142-relays-throttled-their-hosts.md#overload-fed-itself). |
| 5 s before a relay finds a keeper slow | `relay/overtake.go` | Reached at 24,000 claims. A sound keeper that is further behind gets its batches copied. |
| 150 s in a relay's queue | `envelope/kinds.go` | Not crossed: the slowest post of 100,000 hosts took 38 s. |
| 10 s for a relay's copy of the briefs | `relay/briefs.go` | Crossed on a link of under 7 Mbit/s, for their 8 MB. |
| 512 MiB of garbage for a burst | `relay/relay.go` | Reached at 11,000 known keys a relay. It then collects more often. |
| 25,000 changes and two an account, for a list | `bank/listing.go` | It grows with the accounts, and [two open lists](bugs/145c-bulk-orders-restarted-a-list.md) outlast it. |
