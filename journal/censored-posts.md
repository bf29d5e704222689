# A post that the leader leaves out holds every follower's heartbeat

## The problem

A leader dropped each batch that named one host. It was deposed after 3.4 to 4.5 s, but with a work phase of 4 s the seal came first,
[one time in two](faulty-builds.md#the-runs). The two followers that had the post held their heartbeats back. The leader and the other two
knew of no post, and three of five close a window.

So the other followers must learn that a post waits, and no one keeper's word on that may hold a window.

## Options

Only the last was built. The others lost on reading.

| option | why not |
| --- | --- |
| Depose sooner. | The wait tells a censor from a lost message. Any length loses to a shorter margin. |
| Hosts post to three keepers at once near a deadline. | It triples the busiest second of an epoch. |
| Beats tell each follower's oldest waiting proposal, and a heartbeat waits behind two followers'. | It is hearsay: two followers with bad links would make an outage, or one and a liar. And the host must first reach a second follower, which takes 2.25 s in a large network. |
| **The follower sends the proposal itself to the others, and each proposes it too.** | |

PBFT's backups pass requests on in much the same way. A keeper that takes such a *plea* needs no trust, since it sees for itself what the leader does.

- A sound leader logs it at once. A false plea delays a heartbeat by one commit.
- A leader that drops by sender is passed by, and the post is in the log after about a second.
- A leader that drops by content now holds up all four followers. Their heartbeats wait, so no window closes. All four complain, so it is deposed.
  If that takes over 2 s, the [service clock](service-clock.md) counts an outage, and the seal moves.

No rule changed. A batch is signed, and may be in the log twice.

## When a follower pleads

A plea is logged up to four times, so a timer alone would multiply the traffic just when a leader has crashed or is slow. It takes half a second, and
a sign that the leader has had the proposal: a later one of the same size class is logged, or a probe that was sent behind it has come back with no
excuse for the leader. That is 0.5 to 1.05 s in all. A host's safe post has 1.5 s to spare, or a quarter of a phase that is under 6 s.

Two guards keep a faulty follower from using pleas.

| it tries to | guard |
| --- | --- |
| flood the log through three others | Each takes 2 MiB from one keeper in 15 s. |
| plead for an entry that is stamped already, so that distant followers find the leader's stamps too early | No plea's stamp is judged. |

## Results

The censor leads five keeper processes, with 100 hosts. Two networks ran at once on four cores of a very busy machine, one of them built without pleas.
The figure is the pay lost by the host that lost most.

    go test -tags external ./internal/lab/testnet/planted -run 'OneFaulty/censor.*short'

| work phase | runs each | without pleas | with |
| --- | --- | --- | --- |
| 4 s | 6 | 0 | 0 |
| 3 s | 4 | 2.7%, 3.0%, 12%, 21% | 0, 1.9%, 2.1%, 2.1% |
| 2 s | 5 | 35% to 53% | 0 in four, and 2.1% |

**The first failure did not come back.** No host lost its whole claim in these runs, even without pleas: its post had probably reached three followers.
It was then logged after the seal's time, and paced by that stamp. So the planted run has a phase of 2 s, and fails if a host loses over 10%.
The lost claim is shown only in virtual time, in `onefaulty_pleas_test.go` and the core's `five_test.go`. The cost at 100,000 hosts was not measured.

## What stays

- A closing raise has 0.1 s to spare, so a leader can still cost a host that: at most a sixtieth of a default phase.
- A leader that feigns a slow link to a follower, and logs nothing later of its, gets no plea. That follower holds its own heartbeats and soon lags.
  The window waits once the host has tried three.
- Other large proposals excuse a leader for one that it drops, so under load it is deposed for that only after about 3 minutes. Each plea holds windows for 15 s meanwhile.
- A leader can use up a follower's ration, by holding 512 small batches or 2 MiB in 15 s. It is then as before.
