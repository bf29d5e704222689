# Bug 111: the leads of version 5's testers

The testers, who are models, listed what they suspected and had no time to show. Each test below failed before its fix.

## Leads that were bugs

| lead | cause | fix | test |
| --- | --- | --- | --- |
| At an upgrade, a faulty keeper's unsigned old batch just after the stop was applied by keepers that had read ahead, and skipped by the others. | A verdict from reading ahead was renewed only for a change of keepers. | A batch of an earlier version is always judged at its turn. | `TestAnUnsignedBatchAfterTheStopIsSkippedHoweverEarlyItIsRead` |
| An invalid module could be ordered. | An order that was logged only to be refused skipped the check, though a credit just before it would have it carried out. | Every order that is logged has its module checked. | `TestAnOrderThatIsLoggedToBeRefusedHasItsModuleChecked` |
| With two keepers down, a third could use up the key's lists of relays. | A reservation is not signed in the answer, and a bare majority's highest was taken. | One keeper's word skips at most 1,000 generations. | `TestOneKeeperOfABareMajorityUsesUpNoGenerations` |
| A small class could be wholly cut off with no alert. | The unbacked weight was a mean over classes. | It is the worst class's. `AssayWorkFell` still adds up classes with one puzzle, so that hosts can move between them. | `TestALargeClassHidesNoSmallOneThatIsCutOff` |
| An `--after-work` of over 15 s was killed once in every epoch. | Its patience began anew. | It starts at twice the longest success. Model testers broke two earlier forms: if it only grew, each hang doubled the customer's next wait, and if it followed the last run, one quick run undid it. | `TestAQuickResumeCutsNoLaterSlowOneShort`, `TestASlowResumeIsCutShortOnlyOnce`, `TestAResumeThatHungOnceDelaysNoLaterOne` |
| `AWS_PROFILE` hid a bucket's credentials. | The library reads it unless a profile is named. | `default` is named, as the docs say. | `TestAProfileInTheEnvironmentHidesNoCredentials` |
| After an outage of over twice the validation and escalation windows, the epoch did not wait for the crowd that came back. | Outages counted against what overload may add. | A keeper counts only the delay that came while it worked. One that restarts counts anew. | `TestAnOutageUsesUpNoneOfTheTimeThatOverloadMayAdd` |
| A quick rolling restart moved the seal, as an outage. | Each keeper forgot up to 15 s of service that it had not reported. | On a signal it first logs a heartbeat, for at most 1 s. The election after a leader's stop is still a real gap. | `TestARollingRestartIsNoOutage` |
| One keeper logged a claim for an invented challenge, or a ballot that fits no seal. Both verifiers stopped there, named nobody, and checked nothing after it. | They took a command that counts for nothing for a broken history. | They name the batch's keeper and go on, and anything worse is reported first. The exit code stays 1: a majority that drops a claim and keeps the votes can make the same export. A false ruling still stops the audit, and names its keeper. | `TestAStrayCommandNamesItsKeeperAndHidesNothing`, `strays.test.ts` |
| With two keepers, or two of three, a leader whose clock gained 500 ppm stopped the record after 66 minutes. | Between two clocks, each keeper's record time ran at its own rate. | A follower that is over 250 ms from its leader's time moves 1 ms a second towards it, within the range of the clocks. So a faulty leader can shift the time by 0.1% while it is needed for a majority. Keepers with no leader still part. | `TestABareMajorityRunsOnThoughOneClockDrifts` |
| By reading, two keepers need never agree on `assay earnings` while hosts with `--restake` raise their claims. | A list showed later claims. | Both list [as of one entry](96g-answers-as-of-one-entry.md). | `TestAnExactViewShowsNoLaterEntry` |
| `Client.Close` left connections open. | It passed over any with a call or a probe under way, and nothing closed those later. | Each closes once it has no call. | `TestCloseLeavesNoConnectionOpen` |
| Two ballots could be read from the bucket beside its eight readers. | They took no turn there. | They do. | `TestABallotInTheBucketGetsItsFirstReceiptAndHoldsUpNoPost` |
| A second network in virtual time crashed its process, if it had the same module. | The process keeps modules, and each kept a channel of the first network's. | Each waiter has its own. | `TestAModuleOutlivesThoseWhoRememberItsMisses` |
| The test network's observer forgave any failure to read a statement, if a line was booked while it asked each keeper. | It took any difference for a contradiction. | Only one in a settled epoch counts. | none |
| Any page of `ListOrders` decoded all of an epoch's orders. | It looked through all for those of an upgrade. | Those come first, so it reads one, and then the page. | `TestAPageOfOrdersDecodesNoOthers` |
| A lost file that was put back by hand reached the bucket only after a restart. | Only a fetched file was stored again. | Each repaired epoch is. | `TestAFileThatIsPutBackByHandReachesTheBucketWithNoRestart` |
| A refill that waited for its bucket showed only "catching up". | Only its log said why. | It is the bucket's trouble in the status. | `TestARefillNeitherFillsTheDiskWhileItsBucketFailsNorGivesItUp` |
| A ninth backup was never listed, and nothing said so. | The list has eight places. | Its keeper's status says so. | `TestAKeeperSaysThatTheListHasNoPlaceForItsBackup` |
| A copy of a backup with no settled epoch and no `entries/` founded a network at entry 0. | No trace of streaming counted as proof of none. | [It takes a log to show that.](83c-a-stale-copy-founded-a-network.md) | `TestABackupWhoseLogIsDeletedDoesNotPassForOneThatNobodyWaitedFor` |
| A keeper that could not read its attestations said nothing. | The error was dropped. | It warns. It still starts, since the others attest again. | `TestARunnerThatCannotReadItsAttestationsStartsAndSaysSo` |
| A donor's sound copy was called too large for `--memory`, if the wait for a larger room was cut short. | The first room's error was returned. | The wait's is. | `TestACopyThatNeverGotItsTurnIsNotCalledTooLarge` |
| Two followers that held two changes of voters, with no proof of either's commit, elected a leader under the oldest voters and forked the log. The test hides the commit from them, which a sound leader does only while they catch up. | In Raft, holding a change shows that the one before is committed. Here a commit needs proof. | A leader makes the next change only once most voters report the last as committed, which takes about a beat. That was [not enough](96r-two-hidden-changes.md). | `TestKeepersThatAreTwoChangesBehindMakeNoFork` |
| At 256 kbit/s, `assay follow` got one page of 20,000 items in 180 s, and fetched 5.8 MB. | Several full pages shared the link, and each was given up before it had arrived. | A source is asked for 1,024 items, and then for what it brings in 4 s. The same run ends in 90 s, with 2.9 MB for a feed of 1.5. A large epoch takes one more round trip. | `TestAThinLinkCarriesTheFeedWithLittleWaste` |
| A key could spend a day's quota in one epoch. Keepers held 565 bytes for each lease and 671 for each credit, so about 6 GB. | Only rows a day were bounded. Cutoffs are the smaller part: each row also keeps a copy of its account. | Rules 6 bound a key's rows in an epoch. A hold adds 10,000 an hour, so no key is barred for good. | `TestAKeyCannotFillOneEpochWithItsWholeQuota` |
| Until its first tick, a keeper's status said that it had applied its whole log. By reading, an introduction just then could mark a lone keeper's folder as outgrown. | The commit index began at 0. | It begins at the stored one. | `TestARunnerThatHasNotRunSaysThatItsLogIsUnapplied` |
| One bounce was credited twice. | `bounce ./NAME` made another ID than `bounce NAME`, and the reference advised `credit --earnings` with no word on the ID. | `bounce` drops the folder, and is the only documented way. A credit by hand under a new ID still counts: the record ties no credit to a debit. | `TestABounceReachesAHostThatWasAdoptedAfterItsDebit` |
| No alert fired for a running host that made no claim. | Only some causes had one. | `AssayHostNoClaim` counts settled epochs with neither claim nor excuse. A restart begins the count again. | `TestAHostThatMakesNoClaimAlertsUnlessItIsLeased`, which needs the new gauge |
| Three warnings about the host's folder had no `advice`. | | They have. | none |

## Leads that another fix removed

By reading the present code.

| lead | now |
| --- | --- |
| `host pause` exited with 2 though it was carried out. | It looks again after `TOO_LATE`. |
| A refusal quoted a grant's whole list of rights. | It quotes two. |
| The image had no certificate authorities. | It has the build stage's. |
| `relays add` took its quorum, and `debit --receipt` a past order, from one keeper. | Two must agree on `GetSettings`. |
| A relay's repeat of an instruction or a goodbye got `TOO_LATE`, though it had counted. | An instruction's repeat is known before its epoch is looked at. The host and its commands look again after that answer to a goodbye. |
| Back pay in the feed was never tried. | The upgrade tests add the feed up on version 2's network, which has some. |
| A sound keeper was named faulty as one keeper became two. | Bug 100. |

## Leads that do no harm

By reading, too.

| lead | why |
| --- | --- |
| A faulty keeper accuses an unbonded sample of a fake, so that no bond burns. | The fake is rejected, and costs what leaving it unopened would. |
| `assay watch` goes blind once all keepers are replaced. | It says so at every round, and following a keeper's roster would let that keeper choose its witnesses. |
| `class retire` needs no `--force` once leases have faded all weight. | No weight is then lost, which is what the flag guards. |
| A refounding opens the list of backups again. | The new backup must get on it. The manual's steps now close it afterwards. |
| `keeper restore` behind a proxy's 404 skips files. | `TestWhicheverCallToTheStoreFailsARefoundingAndARestoreAreWholeOrFail` gives each call that answer. |
| The first newcomer to an emptied `main` holds all its committees. | It holds all the weight, which `security.md` states. |
| A move to another class ends a lease, so `--rest-when-leased` stops resting. | The rules say so, only the host's own `--class` causes it, and it needs claims to gain weight there. |
| A store needs `Content-MD5`, answers 403 for a missing key, takes minutes to finish a file of over 1 GiB, or is in another region than the URL says. | Each fails the upload, raises `AssayBucketFailing`, and leaves the epoch on the disk. None was played: only SeaweedFS is at hand. |

## Leads that model testers have played

On real processes. The store was a mock of S3.

| lead | result |
| --- | --- |
| `Client.Close` | 30 plain rounds left no socket, 30 with a deadline of 3 ms left 6, and 30 feeds 1. All had closed after 75 s. It now closes busy connections too. |
| `facts.js` after a quiet connection | It was two epochs behind after 22 s of frozen keepers, and caught up with no gap or repeat. |
| Large debits beside a frozen keeper | 25,000 rows through relays took 2 to 5 s, with or without a frozen keeper or relay. Such a credit took 15 to 28 s. |
| A late feed under two faults | In 9 freezes of a relay and one or two keepers, it came at most 5.4 s after the credit's answer. It was not timed from the commit. |
| Pace under two faults | None was lost in 66 claims. Scores were capped, so that says little of the last raise. |
| A suspension during the last poll | The last raise counted after each of 6 stops of 4 s. A real sleep, which stops the clock, was not played. |
| Stakes in old units | Pay was full through changes of cost and of puzzle. The forecast of `params` was wrong, and [is fixed](the-operators-tools.md). |
| A twin with the same `--max-score` | It was unnoticed after 3 epochs, at full pay, as the docs allow. |
| A leftover `operator.key.next` | It is put in force, and replaced in turn. A repeat finished each of 14 killed replacements. |
| A payout file with no grant | It exits with 2 and writes no file. The name works after the grant. |
| Repeats of `keys recovery` | All exit with 0, and restart no wait. |
| A row with the amount 0 | [A bug](the-operators-tools.md), now fixed. |
| Orders with the backup down | Nine kinds exit with 3, also on a repeat. `hold` and `backups close` exit with 0. |
| The exit code of `export --from-backup` | Damage gives 1, no such epoch or backup 2, and a store that is down or missing proofs 3. |
| Slow debits with five feeders | 20 took 1.0 to 3.0 s, with the store 20 ms away, on busy cores. |
| TLS to a store | It works with `SSL_CERT_FILE`. An unknown authority is refused, and the status says so. |
| Slow recoveries in a change of keepers | After 12 kills of all keepers, they were back in 0.7 to 4.5 s. No unsynced data was dropped, so these were not power cuts. |
| A refill that traces all history again | An election does restart the fill. Its cost on a long history was not measured. |
| Network file systems | NFS was not at hand. A hung FUSE mount was reported nowhere, which [is fixed](the-operators-tools.md). |

## A lead that was [fixed later](last-copies-block-refills.md)

A refill from a single keeper moves nothing to its bucket. No file has a second keeper's word, so the trace fetches them all, and it never looks at the room. In virtual time, a disk with room for 30 epochs was given all 40, and beside two keepers it stayed within its room. It was not played on real processes.

## Leads that a later model tester has played

On bad901ef. The faulty keeper was a mock with keeper 1's keys, in front of the unchanged program.

| lead | result |
| --- | --- |
| A padded handover | Played: a bug. With the operator 30 or 50 ms farther away than the liar, a newcomer or absent keeper got no share in 2 of 2 runs; 2 controls, one run with no delay, and version 5 passed. |
| Escrows stripped from a fetched handover | Played twice. The newcomer stored the stripped copy, and a keeper with a bad piece got its share only once the sound keepers that had confirmed were back; by reading, any sound majority has one of those. |
| `ReplaceHandover` destroys before it writes | Only read. A keeper that has lost its copy fetches it again. |
| Changes with a lying keeper | Played: a bug. One that returns another's deal blocked 4 of 4 commands, but not its own removal. 4 changes with a bad piece, no escrow, a false rejection or a false `prepared` ended well. |
| `release` with a faulty keeper behind relays | Played. All 540 holds and releases by a granted key exited with 0 and were in force, beside 510 false acknowledgements or refusals. |
| `keepers remove` with a faulty keeper behind relays | Played: the operator's key passes the relays by. The liar was removed in 4 of 4 runs, though it gave false acknowledgements or refusals. |
| Changes with offline keys | Played, with a bad dealer. 3 of 3 ended well, one with 35 s for each draft. Each took three drafts, where the docs say two. |
| Changes with a bucket | Played once, on SeaweedFS and with a bad dealer. All five keepers then agreed on a host's results in 5 old epochs. |
| Files over 1 GB | Played once, on SeaweedFS. A file of 1.15 GB was backed up, restored, exported and audited, and a refounding kept the balance that was checked. `keeper backup --verify`, begun while that epoch was being archived, exited with 3 for proofs that the backup had by its end; it was not repeated on a sound folder. |
| A backlog over the ration | Played. With 172 and 246 MB of log in the open epoch, 6 replacements took 3 to 7 s, and all 471 credits beside them counted once. |
| A resigned leader's late appends | Played only on fast links. The leader was replaced 28 times, and frozen in 14 of them; all 2,158 credits counted once, and the logs of the first 14 changes accuse nobody. |
| `AssayWorkFell` for leased newcomers | Played: a small bug. Leasing one host of three lowered the gauge by 27% after its second epoch (2 runs), by 14% after its fifth, and not at all if it was imported. |
| The explorer's growth | Played, and not settled. Under a crawler its live heap grew from 4 to 22 MB in 42 epochs of two hosts and 7,212 requests, with no plateau; on hold it stayed at 4 MB over 1,981 requests. Epochs alone add nothing and version 5 grows alike, so its caches of 4,096 answers may only be filling. |

## Leads that nobody has tried

- Floods of spares at the seal.
- Debits beside idle module classes on starved cores.
- NFS.
- A resigned leader's late appends on thin links.
- The nine untraced losses of pay in phases of 5 s.
