# Tests had been loosened, and the fault check missed whole kinds of fault

**Found by** a model's review of the history of the tests.

**How it showed, and the cause.** Tests that were slow, or failed on a busy machine, were shrunk and not mended. Nobody else checked that the new form was as strict.

| what was lost | now |
| --- | --- |
| The explorer's test did not expect "Acceptance", since keepers could be slower than its clock. | It waits for the acceptance before it moves the clock, and expects it. |
| The test of torn account reads was cut to a tenth. | It has its old size. |
| A browser test did not page through 27 epochs. | It does, in 35 s on a busy machine. |
| The test of a panic under HTTP was deleted. | It is back, beside the one for frames. |
| A flood's callers left 16 answers unread, and not 64. | 64. |
| Two planted bugs of the fault check were dropped. | They are `burns-abandoned` and `forgets-orders`, by guard comments, so a test shows that they still fit. |
| The race detector never ran the tests of relays, the server, storage or the wire. | It does. [The relays' needed more than one thread](relays-tests-and-the-race-detector.md). |
| The frames' reader had no fuzz target. | `FuzzReader`. |

`TestARelayThatSitsOnNewsIsLeft` keeps its extra patience. A client leaves a late relay only once it has found a prompt one, which ended [the dial storm](../dial-storm.md), and the test checks both leaving and staying.

**The fault check** has three new kinds of run. Each kept every promise, with 303 hosts, on a machine with a load of 50 to 80.

| run | what happens | epochs | calls |
| --- | --- | --- | --- |
| `members` | A replacement with two power cuts before the newcomer starts and two after; an addition that is undone; the leader's removal; a power cut of all during an addition; the replacement of a dead leader | 6 | 255,962 |
| `clocks` | Two clocks of five, the leader's among them, are a day fast, 20 s fast and a day slow, and restart so. No honest host may lose anything. | 5 | 156,854 |
| `peaks` with `slow-samples` | Keepers take 10 ms more for a sample, and by their own rule call 512 second committees | 5 | 228,740 |

The first try of `members` failed by a mistake in the rig, which expected a newcomer to have a data folder. `slow-samples` replaces a patch that overrode the rule for calls and fitted only an old commit.

**New planted bugs**, each played once:

| bug | plan | violations |
| --- | --- | --- |
| `small-quorum` | `calm` | P3: 428 |
| `burns-abandoned` | `calm` | P10, pay and weight: 1 each |
| `forgets-orders` | `calm` | once: 662, fresh: 9,046 |
| `ignores-outages` | `outages` | place: 419 |

**What is left.** No planted bug trips P9 or `steady`. We tried one that settles with claims still open, but keepers had closed them all by the deadline, so it showed nothing and was dropped. The fault check has no torn writes, overload, lying relays or attacker near half the weight; other tests have each of those. The soak under `--load 7` was not run again.

**Cost.** `check` takes about 4 minutes more.
