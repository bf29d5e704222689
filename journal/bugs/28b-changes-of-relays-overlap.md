# Bug 28b: Changes of the relays that overlapped, failed or used an old file

**Found by** a model's independent test of the operator's tools, and another that followed up leads from reading the code.

**How it showed.**

- `relays remove` beside `relays add` left the loser's list in the file. Every later change was refused, and `keys replace` then listed the removed relay again.
- After a `relays add` that failed, each later one stopped at "relay-1/tls.key: file already exists".
- With a file of which most keepers had been replaced, `relays add` and `keys replace` never found a majority.
- A `keys replace` that was repeated with a keeper's copy of the file removed every relay, and exited with 0.

**Cause.** The commands read, changed and wrote the list with nothing between the steps, and took the file for the truth: for the keepers to count, for the list to start from, and as the first place to write.

**Fix.** `Operator.ChangeRelays` asks a quorum who the keepers are, and makes the change as a round of Paxos, with the list's generation as the ballot. A majority reserves generations on disk and gives its lists. The change holds once a majority has the next list and has reserved nothing higher. Otherwise it begins again, which is safe because adding a listed address or removing an unlisted relay changes nothing. It starts from the keepers' list also if a replaced key signed that. Generations whose key folders exist are skipped. The file is written last, and only the part that the command owns: `keys replace-authority` had the same mistake with `ca_pem`.

**What would not have done.** A lock on the folder does nothing for two machines with copies of the key. Letting keepers break ties between two lists of one generation can undo a command that has exited with 0. Nor are ties the only danger: an `add` of two relays takes two generations, and so silently outranks a `remove` beside it.

**Tests.** `TestAChangeOfRelaysLosesNoOtherThatComesBetweenItsSteps`, `TestChangesOfRelaysFromSeveralMachinesAtOnceAllHold`, `TestAChangeOfRelaysCanBeRepeatedWhereverItStopped`, `TestAnOldFileChangesTheRelaysAndReplacesTheKey`, `TestAReplacementThatIsRepeatedWithAKeepersFileKeepsTheRelays`.

**Cost.** One more round to the keepers, three new fields of `OfferRelays`, and a file of a few bytes in each data folder. A change that fails uses up relays' IDs. Commands of earlier releases reserve nothing, so they must not overlap. Keepers do not pass reservations on: a disk that is lost, and refilled, between two steps of one command forgets its own.
