# P11, judged and played

## The checker

A history names its faulty keeper. The other checkers then leave out that keeper's receipts, reads and rulings, so P1 to P10 stay as strict for everything else.
P11 judges bonds, fakes, honest pay, the bank's books against a sound keeper's statements, and each sound keeper's last status. Twelve doctored histories fail it.

## The runs

One build holds every fault, and the keepers' environment chooses. It also decides the first elections, so the faulty keeper leads or follows as the run needs.
Each run has five keepers, 100 hosts and 10 fakes, and ends with the deployment page's payout script. It fails unless a log shows that the fault struck.

    go test -tags external ./internal/lab/testnet/planted -run OneFaulty

| keeper 1 | as follower | as leader |
| --- | --- | --- |
| forges claims and orders, inverts its rulings | kept, named | kept, named |
| drops its hosts' posts; as leader, all that name one host | kept | kept, deposed |
| acknowledges falsely, invents earnings, gives stale read indexes | kept, also behind relays | kept |
| tells hosts a time 4 s behind, stamps an hour ahead | kept | kept, deposed |
| sends false snapshots, files and fingerprints | kept | kept; the wiped keeper need not catch up |
| signs two histories | | kept, named |

The set was played three times, six or seven runs at once on four cores. In the first, both runs with a wiped disk failed, as the scenario never restarted that keeper.
Otherwise these twelve passed each time. In the last two sets honest hosts lost 0.000% of their pay in them. Hosts reach their scores at once here, so a lost raise would not show.
The second history is never committed in that run. Two that are have tests in virtual time: the keepers halt, and three against two confirm no debit.

**A thirteenth run failed one time in two.** With a work phase of 4 s, the censor's victim and one other host lost their claims. The leader is deposed after 3.4 to 4.5 s, and meanwhile
it and two followers go on serving, so the seal does not wait. [Pleas](censored-posts.md) mend that, and the run is back in the set.

## Each way to cheat

`go test ./internal/lab/testnet/planted -run EveryGuard -guards` removes a guard, and requires a `TestOneFaulty` to fail. Eleven guards were added to it, and each was played once.

| a keeper | `TestOneFaulty`... |
| --- | --- |
| flips a bit of a batch or an opening | `FlippedBitHaltsNoKeeper`, `FlippedOutputBurnsNoBond` |
| logs shares, rulings, calls or joins in others' names | `KeeperSpeaksInNoOtherName` |
| rules a fake clean, or gives a claim up | `RulingPaysNoFake`, `KeeperGivesUpNoClaim` |
| forges claims or ballots | `KeeperForgesNoClaimOrBallot` |
| stretches a window | `KeeperNeitherStretchesNorShortensAWindow` |
| sends two copies, a false count of time, or a higher term | `FollowersCopiesForkNoLog`, `FollowerCannotMoveRecordTime`, `FollowerCannotLeadUnelected` |
| stamps ahead or behind, or changes the voters | `LeaderCannotMoveRecordTime`, `LeaderThatHoldsTimeBackIsDeposed`, `LeaderCannotRemoveTheOthers` |
| acknowledges falsely, or gives a false challenge | `KeeperCostsItsHostNoPay`, with 24 lies |
| invents earnings or a debit | `KeeperInventsNoEarningsOrPayee`, `KeeperAcknowledgesNoDebit` |
| blocks its removal | `DealerBlocksNoChangeOfKeepers`, `FollowerCausesNoEndlessElections`, `LeaderCannotBlockItsOwnRemoval` |
| drops posts, signs two logs, or invents a snapshot | `LeaderThatDropsProposalsIsDeposed`, `LeaderThatCommitsTwoHistoriesIsNamedAndTheOthersStop`, `LeaderCannotInventASnapshot` |
| calls every claim, gives false verdicts, learns a challenge early, cosigns both sides of a fork, leaks outputs, lies about its disk | **no guard**; [stated limits](../docs/security.md#one-faulty-keeper) |

Bits are flipped in all 17 sorts of the log's messages, and in every bit of a batch. The simulation flips only the log's messages, and not those about proofs, files or cosignatures.

## Smaller gaps

| gap | now | cost |
| --- | --- | --- |
| Evidence went with the log, and names with a restart. | The first proof of each kind against each keeper is a file in the data folder. | one write |
| A leader that the roster had dropped could simply never step down. | Followers depose it after 60 s. It can still starve a newcomer, so remove it first and add after. | a comparison a tick |
| A donor could send a file drop by drop. | After 30 s a second is asked too, and the first to finish wins. A least speed would fail thin links. | up to twice the bytes on a slow link |
| A follower had three rules for passed-over proposals. | One function says whether a proposal is excused, but it keeps all three conditions: each has a test that needs it. | |

## Four that have no guard

None of these guards was built then, and each was weighed by reading. Calls [have one now](matched-calls.md).

| a keeper | what bounds the harm | the guard, and why it waits |
| --- | --- | --- |
| floods the log or the store of proofs | Nothing, if it repeats sound batches. | A ration for each keeper and epoch. One keeper may rightly carry every host, and repeats grow when the log is slow, so a wrong ration would refuse honest posts in an outage. Followers would have to hold a leader to it too. It needs figures from an overloaded network first. |
| calls needless second committees | A claim is called once, and only for uncovered samples (`TestACallListsTheUncoveredSamplesForGood`). Nobody owes a slot once keepers have covered it (`TestASecondCommitteeThatWasNoLongerNeededCostsNoPay`). It costs validators time, and no pay. | Two keepers for a call. Each plans by its own stripe and speed, so a single slow keeper could then get no help. |
| as leader, learns a challenge early | It must hold the others' shares back, and is deposed for that in about 4 s: 0.7% of a default work phase. Feigned slowness stretches that to 3 minutes. | Counting work from the first share's making. That would cost honest hosts the same seconds on every slow log. |
| cosigns both sides of a fork | It needs two committed histories, on which the keepers halt within seconds. A watcher that sees both has the proof (`TestWatcherCatchesAKeeperThatShowsTwoHistories`). | Four cosigners of five. Proofs would then stop with two keepers down. It belongs with certificates on every entry. |
