# What one faulty keeper can still do

**Found by** a model that read this journal, at 42241152.

**It lies about its log, or signs two histories** (`TestKnownIssueAKeeperThatLiesAboutItsLogUndoesACommit`). Five keepers must commit with two down. So keepers 1, 2 and the liar commit while 4 and 5 are cut off. Then 4, 5 and the liar must commit while 1 and 2 are, and the liar acts as if it had been cut off too. Keepers 4 and 5 get exactly the messages of a run with no liar, so no check or signature helps. A quorum of four would, and would stop the record with two down. Bearing both takes six keepers.

**It gives a false answer to a plain look-up** (`TestKnownIssueOneKeeperFalsifiesAPlainLookUp`). A caller that asks one server and checks nothing cannot be protected by the others. Proofs are there for that. The Go client [asks two keepers](96d-look-ups-on-one-word.md).

**As leader it feigns slowness,** and so holds posts or knows a challenge early. Whoever adds the last share always knows it first, so only the time can be cut. [That is done](96c-a-slow-leader-is-relieved.md). These attempts came before:

| tried | result |
| --- | --- |
| Depose after 5 s of lateness in place of 160 s. | The liar lasted 12 s. But followers accused a sound leader in four of the five kinds of slowness of `TestNoFollowerComplainsOfALeaderThatIsOnlySlow`, and after a cut of 17 s. Any limit trades the one against the other, as followers see the same in both. |
| Count only uncommitted pleas, so that a leader cannot use up a follower's ration. | A faulty follower had 300 pleas logged in place of at most 24. |

**It leaks outputs.** A keeper needs them to judge votes, and nothing can keep it from telling what it knows.

## A second reading

A model that did not write these arguments checked them by reading. It built none of the fixes below.

- **Lies about its log: holds.** Two quorums of three among five can share only the liar. Asking the other keepers first would make it rarer, but they may really be cut off.
- **A plain look-up: holds only for a caller that asks one server.** The Go client and the commands need not be such callers.
- **Feigned slowness: a gap.** Followers cannot tell the liar from a slow leader, but a change of leader is safe in both cases and needs no accusation. It suggested the fix: pass the lead on after a few seconds, with no blame, and double that limit whenever the next leader is as slow. It costs a slow network a few elections. Some delay, and some early knowledge of a challenge, must stay.
- **Leaked outputs: holds.** A keeper could also compute them itself.

**A later reading,** by another model. The arguments about the log and leaked outputs hold, and six keepers with quorums of four would indeed bear both faults. The suggested relief is built: the old test of feigned slowness, unchanged, now ends after 12 s. The argument about look-ups does not cover the Go client's `StreamFacts`, which could ask a second keeper or check proofs. [It now asks one](96h-facts-on-one-word.md).
