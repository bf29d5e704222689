# A host asks for news that are overdue

**Decision.** A host trusts silent streams only until the signed epoch's next deadline. A server that cannot feed its streams says so in them, and keeps them open. [The page](../docs/bulletins.md#silence) has the rules.

## The problem

A host polled only while no stream was alive, and a stream lived for 25 s on old bulletins. Each cause of a stale stream was then lost pay: up to 45% of a work phase of 30 s. [Bug 146](bugs/146-silence-and-state.md) lists them.

## What a server does

The review of the design had a server end its streams. Only the last row was built, so the others' costs are by reading.

| option | verdict |
| --- | --- |
| End the streams | It would help hosts of version 7 too. But no server can tell an outage from being cut off, so every outage would end all streams. Each host would read the clocks again, and dial a further server as the first of its streams ended. It would then hear of the record's return by a poll, up to 3 s late, where an open stream tells it at once. |
| Quicker beats | A frozen server shows by nothing else. But each host would check two signatures a second for good, to shorten a wait that takes two faults. |
| **Set `stalled`, and keep the stream** | Chosen. It costs one message at each end of a stall. Hosts of version 7 ignore it, and gain only from lists of relays, which are now pushed at once. |

## What a host does

- **The deadline counts from when the host first saw the revision, at the earliest.** An epoch that is behind its period has a `due_at` long past, and the whole crowd would ask at once.
- **A host's share of the crowd's slack is from a half to all.** From none to all would hear sooner. But a settlement of 100,000 hosts takes 3.5 s, and a tenth of them would poll in every calm epoch. So the 2 s hold up to about 4,000 hosts, and 100,000 ask after 11 to 21 s.
- **Waits double.** A frozen server shows only once a poll's wait is over. One short wait, repeated, would let a keeper that tells of false news multiply a host's questions by fifty.
- **A verified challenge is part of the host's view.** The session had a flag for it, and guessed from the next request whether the host had believed it.

## In an outage

Calls of one host, in virtual time, to five keepers that refuse everything from 1 s before a challenge. One run.

| outage | with streams | polling only, as under rules 6 |
| --- | --- | --- |
| 5 s | 24 | 14 |
| 2 minutes | 445 | 360 |

The scheduler paces both. The difference is the tries to open streams again, which these mock keepers end. A host of version 7 sent nothing for the first 25 s or more. No crowd was played.

## Wrong guesses

- **A witness can be fetched after half a second.** Among 4,000 hosts that doubled the questions of a host whose second answer was only in a queue. It now also waits for as long as the scheduler keeps a call to its paths.
- **The witness's answer is enough.** It was half a second younger than the first keeper's, so their times did not agree, and the host still waited 30 s. That keeper is now asked again beside it.
