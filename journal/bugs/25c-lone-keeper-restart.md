# A lone keeper that restarted after `keepers add` never led again

**Found by** a model's independent test of the keepers' storage.

**How it showed.** Both keepers ran, and the record asked for two disks, of which the second could only be filled by a leader.

**Cause.** A disk that makes its keeper the only voter is distrusted if the network file names others, since it may be a copy from before they joined. But the file names the second keeper from the order on, long before that votes.

**Fix.** Two things outside the data folder can show that nobody else votes yet. The key folder may still hold the whole group key, beside the handover for the file's roster; a lone leader destroys that key before it lets another keeper vote. Or every other keeper in the file may say that its disk is empty, or has the first as the only voter. The second covers the moment between those two steps, and a network that is upgraded in the middle of such a change.

**A wrong guess.** "Trust a disk whose own log holds the roster that the file names" is not safe: a copy taken while the newcomer was awaited holds it too, and would lead a record of its own for ever after.

**Tests.** `TestALoneKeeperRestartsAtEachStepOfGettingCompany`, and for the guard `TestALoneKeepersDiskFromDuringItsChangeDoesNotRunAlone`.

**Cost.** A copy of both the data and the key folder, taken while the second keeper was awaited, is trusted even beside a newer file of the same roster.
