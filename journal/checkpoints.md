# Checkpoints only at settlement

**Decision.** The ledger's state is written out only between epochs. Within an epoch, the state is that checkpoint and the log entries since.

## The problem

Raft needs a snapshot before it can drop old entries, a restart needs a state to start from, and an audit needs an epoch's inputs. An open epoch's state is large and intricate: openings, committees, votes, disputes and timers.

## Options

Only the last was built, so the first two are reasoning and have no numbers.

| option | for | against |
| --- | --- | --- |
| Keep the state in a key-value store, written with each entry | a quick restart at any moment | a disk write behind every vote, and a store's goroutines inside the simulation |
| Snapshot the open epoch now and then | a bounded replay | a stored format for every field of the open epoch, to be versioned for good |
| **Checkpoint at settlement** | the format is only accounts, settings and the roster | a restart replays the open epoch, and the log holds all of it |

The last makes one thing serve four uses. The checkpoint is Raft's snapshot. Its hash is what keepers compare for drift. With the epoch's entries it is the export, and the audit is a replay. It also let votes move from per-claim to per-validator storage ([speed.md](speed.md)) with no change of format.

## What it costs

One keeper's restart, from one run of `bench/timing` on a busy machine at commit `f876d2b`:

| hosts | late in an epoch | after its settlement |
| --- | --- | --- |
| 100 | 155 ms | 164 ms |
| 100,000 | 16 s | 1.2 s |

We had guessed 2 to 3 s for the replay at 100,000 hosts, and were wrong by five times or more. It is still small beside a 10-minute window, and the other keepers serve meanwhile. A much larger network would need the second option.
