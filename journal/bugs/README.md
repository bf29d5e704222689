# Bugs

Each has who found it, how it showed, its cause, the fix, its test and its cost. Numbers are those of the lists that independent tests made
at 12f23fd and, from 59 on, at 6be6c20. A letter tells the causes of one entry apart. Those with no number were found later. [The known issues](../../docs/known-issues.md) are the open ones.

| bug | page |
| --- | --- |
| 1a | [The WebAssembly compiler gave wrong outputs, and honest bonds burnt](01a-the-compiler-gave-wrong-outputs.md) |
| 1b | [A bond burnt on one engine's word](01b-one-engines-word.md) |
| 1c | [A hardened host ran another engine without a word, and lost its bond](01c-a-silent-change-of-engine.md) |
| 2a | [`assay keys replace` deleted the only copy of the operator's key](02a-next-key-deleted.md) |
| 2b | [A linked or mounted key file kept the old key](02b-linked-key-file.md) |
| 3a | [A backup exited with 0 while it copied nothing more](03a-backup-stops-at-a-gap.md) |
| 3b | [A backup joined two histories, and could then found nothing](03b-backup-joins-two-histories.md) |
| 3c | [An earlier release backed up an upgraded keeper without its proofs](03c-old-release-backs-up-no-proofs.md) |
| 3d | [A first backup that failed blocked its folder](03d-failed-first-backup.md) |
| 3e | [The backup of a keeper that was cut off exited 0](03e-backup-of-a-cut-off-keeper.md) |
| 4a | [A keeper served another network's epochs as its own](04a-another-networks-epochs.md) |
| 4b | [A refounded network answered the old one's clients](04b-old-clients-of-a-new-network.md) |
| 4c | [Another history's older epochs were served until the scan reached them](04c-older-epochs-of-another-history.md) |
| 5 | [A host that was upgraded before its keepers lost its bond](05-host-upgraded-first.md) |
| 6 | [A crash while a share was saved later zeroed that share](06-share-zeroed-after-a-crash.md) |
| 7a | [A keeper was ready before it had its proofs](07a-ready-before-its-proofs.md) |
| 7b | [A refill dropped proofs that were within retention](07b-refill-drops-kept-proofs.md) |
| 7c | [One lost proof failed `status --wait` for 48 epochs](07c-lost-proof-blocks-status.md) |
| 7d | [A change of keepers could leave a proof behind](07d-proofs-in-a-change-of-keepers.md) |
| 7e | [A successor took over before it had the leaving keeper's older proofs](07e-successor-joined-without-the-openings.md) |
| 8a | [The log did not notice that its newest segment was gone](08a-missing-newest-segment.md) |
| 8b | [Damage within the last sync was cut off as a torn tail](08b-damage-in-the-last-sync.md) |
| 9 | [The first keeper's old disk led a record of its own](09-first-keepers-old-disk.md) |
| 9b | [The first keeper's old disk still served if it was started at once](09b-old-disk-restarted-at-once.md) |
| 10a | [A bad archive file halted its keeper at every read, and nothing looked for one](10a-bad-archive-files.md) |
| 10b | [A refill never ended if the leader lacked a file, or the keeper's own disk was full](10b-refill-has-one-source.md) |
| 10c | [A bad sector in `openings/` halted the keeper at every start](10c-bad-sector-in-openings.md) |
| 10d | [A missing `.proofs` file was never fetched again](10d-missing-proofs-file.md) |
| 10e | [Missing openings were called pruned, and a copy from a backup did not spread](10e-missing-openings.md) |
| 11 | [One keeper could burn honest bonds with a false brief](11-a-false-brief.md) |
| 12a | [A power cut left the network file unreadable](12a-public-files-private.md) |
| 12b | [A repeated command printed a key that was not durable](12b-printed-key-not-durable.md) |
| 12c | [A stop during a slow read destroyed the saved work](12c-stop-in-a-slow-read.md) |
| 13a | [A debit that was reported as refused was carried out later](13a-refused-order-carried-out.md) |
| 13b | [An owner's order that was carried out was reported as refused](13b-carried-out-order-reported-refused.md) |
| 14 | [An old order undid a later one](14-old-order-undoes-a-later-one.md) |
| 15a | [A payout that was overtaken paid the same earnings again, out of deposits](15a-payout-takes-deposits.md) |
| 15b | [After a refounding, a payout was paid twice, or took rows that were never paid](15b-payout-across-a-refounding.md) |
| 15c | [An order repeated after 1,440 epochs was carried out again](15c-late-repeat.md) |
| 16a | [The very same command could not be repeated once a name had changed](16a-repeat-by-name.md) |
| 16b | [A file that had grown was carried out under its old ID](16b-grown-file.md) |
| 17 | [Earnings that were never paid dropped out of `assay earnings`](17-earnings-forgotten.md) |
| 17b | [Earnings from before rules 3, and those that rules 3 forgot, were never listed](17b-earnings-from-before-the-upgrade.md) |
| 18a | [A name could spell another account's key](18a-name-spells-a-key.md) |
| 18b | [A short name funded the wrong machine](18b-short-name-of-two-machines.md) |
| 18c | [A name that was escaped in CSV read back as another](18c-escaped-name.md) |
| 18d | [The advice on funds was wrong for an owner's machine](18d-advice-for-a-machine.md) |
| 18e | [A cut-off keeper gave the statement of a name's former key](18e-cut-off-keeper-and-names.md) |
| 18f | [A host's new name denied its earlier claims](18f-new-name-denied-old-claims.md) |
| 18g | [A reused name joined two hosts' histories](18g-reused-name-joined-histories.md) |
| 18h | [An old name with a space at its end, or decomposed accents, missed its account](18h-old-untidy-names.md) |
| 19a | [A list of accounts showed part of an order](19a-list-showed-part-of-an-order.md) |
| 19b | [A statement by order denied debits past row 10,000](19b-statement-missed-later-rows.md) |
| 19c | [A line of rules 1 or 2 could have the time of a refused try](19c-old-line-had-the-wrong-time.md) |
| 19d | [Two pages of one list fell on either side of an order](19d-pages-around-an-order.md) |
| 20a | [Too long a period outlasted its correction](20a-long-period.md) |
| 20b | [`assay params` let through a bond that locked out every host](20b-bond-rise-locks-out.md) |
| 20c | [Hosts that `assay init` funded were locked out from epoch 2](20c-init-funds-too-little.md) |
| 20d | [A subtotal was imported as a host](20d-subtotal-becomes-a-host.md) |
| 21a | [A second committee's published deadline never came, or was cut](21a-second-deadline.md) |
| 21b | [Up to 12 s of outage in a validation window excused no duty](21b-short-outages-excuse-nothing.md) |
| 21, modules | [Honest hosts paid for a broken module](21-broken-module.md) |
| 21c | [An outage lowered the pay of a claim that was already on the record](21c-capped-pace.md) |
| 22 | [A heavy host's timely votes were refused as junk](22-heavy-hosts-votes-refused.md) |
| 23a | [An upgrade from version 1 rescaled all weights by the few hosts that were on time](23a-upgrade-rescales-weights.md) |
| 23b | [One newcomer in epoch 1 raised the flood alert for 8 epochs](23b-newcomers-inflate-weights.md) |
| 23c | [One flood with outages in epoch 1 passed the promised 56%](23c-flood-with-outages.md) |
| 24 | [During a change of keepers, one crash abandoned every honest claim](24-a-change-cost-a-fault.md) |
| 25a | [A restart during a change forgot the leaving keeper](25a-restart-forgot-the-leaving-keeper.md) |
| 25b | [A leaving keeper could not be vouched for](25b-no-vouch-for-a-leaving-keeper.md) |
| 25c | [A lone keeper that restarted after `keepers add` never led again](25c-lone-keeper-restart.md) |
| 25d | [A leaving keeper was not found if the others had not applied the change](25d-leaving-keeper-after-a-power-cut.md) |
| 26a | [A leader with a slow or small-packet link kept the lead, and the record stopped](26a-leader-with-a-bad-link.md) |
| 26b | [One follower's slow paths held up the whole log](26b-slow-copies.md) |
| 26c | [A follower that received nothing kept the leader from discarding its log](26c-deaf-follower-pins-the-log.md) |
| 26d | [Removing the leader while one disk hung stopped nearly all posts](26d-heir-of-a-removed-leader.md) |
| 26e | [One unreachable keeper blocked every change of keepers](26e-who-changes-the-keepers.md) |
| 27a | [Record time ran while no keeper could serve](27a-posts-hid-a-hang.md) |
| 27b | [A keeper that could take no post said that it was ready](27b-ready-but-cut-off.md) |
| 27c | [A keeper that answered only probes held its clients for 30 s](27c-stalled-keeper-held-clients.md) |
| 27d | [Overloaded keepers abandoned honest claims](27d-overload.md) |
| 27e | [Keepers that slowed down abandoned the rest](27e-keepers-that-slow-down.md) |
| 28a | [Keepers never passed the list of relays to each other](28a-keepers-lack-the-list-of-relays.md) |
| 28b | [Changes of the relays that overlapped, failed or used an old file](28b-changes-of-relays-overlap.md) |
| 28c | [`relays add` took addresses at which no relay can serve](28c-relay-at-a-keepers-address.md) |
| 29a | [A sample with no result, or a very slow one, kept an epoch open for good](29a-a-sample-with-no-result.md) |
| 29b | [Two keepers that disagreed never settled the epoch](29b-two-keepers-that-disagree.md) |
| 29c | [A module of 8 KB took a minute to compile](29c-a-small-module-compiled-for-a-minute.md) |
| 30 | [After many new keys, nothing could be renewed or vouched for](30-many-key-replacements.md) |
| 31 | [A sound disk was called an old copy](31-idle-disk-looks-old.md) |
| 32 | [A keeper whose disk hung never exited](32-hung-disk-never-exits.md) |
| 33 | [`keepers replace` could not always be repeated](33-repeating-a-change.md) |
| 34a | [Clocks that were put right stopped the record](34a-corrected-clocks-stop-the-record.md) |
| 34b | [A suspended machine could stamp an old time](34b-suspended-machine.md) |
| 35 | [Relays and keepers gave up on a slow name server](35-relays-and-keepers-dial-too-briefly.md) |
| 36 | [A restarted keeper called needless second committees](36-restart-called-needless-committees.md) |
| 36b | [One slow job called needless second committees](36b-a-busy-moment-called-committees.md) |
| 37 | [The operator's key got the whole group key, off the record](37-group-key-off-the-record.md) |
| 38a | [One address stopped the record with frames that are no call](38a-frames-that-are-no-call.md) |
| 38b | [Eight addresses took all of a keeper's cores](38b-strangers-together.md) |
| 39a | [Bodies that nothing read took a keeper past its memory limit](39a-unread-bodies.md) |
| 39b | [Cancelled calls through a relay took a keeper past its memory limit](39b-relayed-briefs.md) |
| 39c | [A batch of empty questions grew sixtyfold before its token was checked](39c-empty-questions.md) |
| 40a | [`explain` and the explorer crashed on an upgraded epoch](40a-upgraded-second-committee.md) |
| 40b | [One reader's request could end a process](40b-panic-ends-the-process.md) |
| 41a | [A replaced key could still vouch](41a-replaced-key-vouches.md) |
| 41b | [A removed keeper was believed](41b-removed-keeper-is-believed.md) |
| 42a | [Both verifiers took an export's word for who may sign](42a-who-may-sign.md) |
| 42b | [A proof of the settlement made the audit vouch for a forged ending](42b-a-proof-of-the-settlement.md) |
| 42c | [`assay watch` said "One history" of heads that it never compared](42c-watch-compared-nothing.md) |
| 42d | [One damaged receipt stopped an audit](42d-a-damaged-receipt.md) |
| 42e | [The verifiers differed on a false ruling that did not count](42e-a-ruling-that-did-not-count.md) |
| 42f | [The second verifier skipped files without a word](42f-files-that-were-skipped.md) |
| 42g | [The table of trust understated what one keeper can do](42g-what-one-keeper-can-do.md) |
| 42h | [Invalid WebAssembly was accepted](42h-invalid-modules.md) |
| 43a | [A relay that forged briefs had the honest one blamed](43a-the-wrong-relay-was-blamed.md) |
| 43b | [A relay could hold an export for ever, or cut it short with no error](43b-a-relay-held-an-export.md) |
| 44 | [A thief with an ownerless host's key took its funds by adopting it](44-stolen-key-adopts-a-host.md) |
| 45a | [A host that restarted forgot the relays and the keepers](45a-restarted-host-forgets-the-relays.md) |
| 45b | [Replacing a relay cut its hosts off](45b-replaced-relay-strands-its-hosts.md) |
| 45c | [An old file failed though its keepers were up, and hung relays held calls for minutes](45c-old-file-and-hung-relays.md) |
| 46 | [Subscribers never followed a change of keepers](46-subscribers-never-follow-the-keepers.md) |
| 46b | [A subscriber missed a quick move of a lone keeper](46b-subscriber-misses-a-quick-move.md) |
| 46c | [The TypeScript examples ignored relays](46c-examples-ignore-relays.md) |
| 47a | [A module's download started over every 30 s](47a-a-modules-download-started-over.md) |
| 47b | [A large order never arrived over a slow link](47b-a-large-order-never-arrived.md) |
| 48a | [A runner with 80 ms of latency got one unit a request](48a-a-runner-with-latency.md) |
| 48b | [A runner that could not be killed, or lay on a hung disk, stopped its host](48b-a-stuck-runner.md) |
| 48c | [A runner's zeros were blamed on the module, in every epoch](48c-a-runners-zeros.md) |
| 49a | [`host leave` said that a key had left while its claim was on its way](49a-claim-landed-after-leave.md) |
| 49b | [`host leave` with another network's file said that the host had left](49b-leave-on-another-network.md) |
| 49c | [`host leave` failed if it began in an outage](49c-leave-failed-in-an-outage.md) |
| 50a | [A host made no claim after a debit that was undone](50a-no-claim-after-funds-return.md) |
| 50b | [A debit near the seal cost a host its last raises](50b-debit-cost-the-last-raises.md) |
| 50c | [`--max-score 0` left a sealed claim unopened](50c-max-score-0.md) |
| 50d | ["A restart is safe" came while votes were owed](50d-restart-safe-too-early.md) |
| 50e | [A host whose key was replaced and put back made no claim](50e-key-put-back.md) |
| 50f | [A host that was paused missed its last raises](50f-paused-host.md) |
| 51a | [Without a quorum the explorer hid verdicts that it had shown](51a-explorer-hid-verdicts.md) |
| 51b | [Settled epochs did not open while most keepers hung](51b-explorer-and-hung-keepers.md) |
| 51c | [With relays listed, nothing could be read without a quorum](51c-relays-hid-settled-epochs.md) |
| 51d | [Without a quorum, some decided claims had no page](51d-final-outcomes-without-a-quorum.md) |
| 52 | [The explorer and `explain` said things that were not so](52-false-sentences.md) |
| 53 | [Alerts flapped, never fired, or fired for good](53-alerts.md) |
| 53b | [A restart cleared the alert for a score that funds limit](53b-restart-cleared-low-funds.md) |
| 54a | [Commands exited 0 when their result was not written](54a-lost-output.md) |
| 54b | [The release archive lacked the upgrade notes and the scenarios' modules](54b-release-archive.md) |
| 54c | [Ctrl-C reported sound servers as down](54c-interrupt-calls-servers-down.md) |
| 54d | [`init` wrote `ca.pem` private](54d-private-certificate.md) |
| 55a | [A claim that was sent again after a raise was refused](55a-claim-repeated-after-a-raise.md) |
| 55b | [The pages contradicted each other or the first design in 35 places](55b-pages-that-disagree.md) |
| 55c | [A ballot that was sent again after the settlement got no receipt](55c-ballot-repeated-after-the-settlement.md) |
| 56a | [Two tests of modules failed on a busy machine](56a-module-tests-timed-the-machine.md) |
| 56b | [A test of an outage failed when the seed was late](56b-cut-before-the-seed.md) |
| 57 | [Tests had been loosened, and the fault check missed whole kinds of fault](57-tests-that-were-loosened.md) |
| 58a | [A crash left a hidden copy of a secret](58a-drafts-of-secrets.md) |
| 58b | [A removed keeper that crashed could keep its old share](58b-a-share-half-destroyed.md) |
| 58c | [Commands run as root left files that the service could not open](58c-roots-files.md) |
| 58d | [A power cut could lose a payout's file after its debit](58d-payout-file-not-durable.md) |
| 58e | [A damaged `backup.json` had the exit code of bad input](58e-damaged-manifest.md) |
| 58f | [A burn that a backup lacked could not be made good](58f-a-lost-burn.md) |
| 58 | [Bug 58: lost claims, a failed start, and the leads that nobody had run](58-leads.md) |
| 58g | [A debit could end the recall before it had run](58g-a-debit-ended-the-recall.md) |
| 58h | [A debit of the deposit took earnings that were yet to be recalled](58h-deposit-before-the-recall.md) |
| 58i | [On a stock Debian, a keeper listened where nobody could reach it](58i-own-name-is-loopback.md) |
| 58j | [`host test` ignored settings that were ordered](58j-host-test-ignored-an-order.md) |
| 58k | [A disk that failed during the start gave the exit code of bad input](58k-disk-fails-at-the-start.md) |
| 58l | [A valid module with a padded opcode was refused as invalid](58l-padded-opcode.md) |
| 58m | [The example host made no claim after an unfunded refusal](58m-example-host-gave-up.md) |
| 58n | [The first keeper was never refilled from an empty disk and its first network file](58n-empty-disk-and-first-file.md) |
| 58o | [A client with little patience never left an overloaded keeper](58o-impatient-client-stays.md) |
| 58p | [Calls for unknown modules made a relay's download start over](58p-other-names-reset-a-download.md) |
| 58q | [A relay that lied about openings cost its validators their duties' pay](58q-a-relay-lied-about-openings.md) |
| 58r | [A validator with far too much work tried every check and ended none](58r-tried-every-check-and-ended-none.md) |
| 58s | [Strangers' junk filled a relay's room at a keeper](58s-junk-filled-a-relays-room.md) |
| 59, 60, 74 | [One keeper could halt the others, or burn a bond](../keepers-check-each-other.md) |
| 61 | [One keeper could fork the log](../followers-check.md) |
| 62 | [The importer guessed what a typist meant](62-control-totals.md) |
| 63 | [A refounding could pay earnings twice](../backup-before-money.md) |
| 65 | [Orders that did something else than they said](65-safe-orders.md) |
| 66 | [A default limited a fast host's score](../host-memory.md) |
| 66 | [The example host stopped at a score of 100,000](66-the-example-host.md) |
| 67 | [Orders that multiplied pay needed no `--force`](67-orders-that-multiply-pay.md) |
| 68 | [Stalls kept an epoch from ending](../service-clock.md) |
| 69 | [Pay followed guesses about late votes](../late-votes.md) |
| 70a | [One torn sector ruined a segment of the log](70a-torn-sector.md) |
| 70b | [Root followed a link out of a service's folder](70b-root-followed-a-link.md) |
| 72 | [An uneven runner mostly waited](../runner-requests.md) |
| 73 | [Samples took a keeper past its memory limit](../sample-memory.md) |
| 75 | [Without a quorum, the explorer's pages lost what they had shown](75-pages-without-a-quorum.md) |
| 76 | [An export began again after each cut, and one with a full socket held up the next](76-exports-resume.md) |
| 77 | [A host misread what came before it](77-a-hosts-past.md) |
| 77 | [The loser of two changes of keepers said that keepers were down](77-the-loser-of-two-changes.md) |
| 78 | [`status --wait` failed twice after a fault; not reproduced](78-status-wait.md) |
| 80 | [Keepers wrote under a bare mount point, and confirmed payments from there](80a-writes-under-a-mount-point.md) |
| 80 | [A backup's ID came from its URL](80b-a-backups-id-came-from-its-url.md) |
| 80 | [After `backups forget`, debits were confirmed with no backup](80c-a-forgotten-backup-left-none.md) |
| 81, 89 | [Commands signed and believed what one keeper said](81-one-keepers-word.md) |
| 81 | [One keeper's refusal was believed](81b-one-keepers-refusal.md) |
| 82 | [A backup deleted its only copies](82a-a-backup-deleted-its-only-copies.md) |
| 82 | [A refill wrote into another network's prefix](82e-a-refill-wrote-to-anothers-prefix.md) |
| 83 | [A failed read was taken for "there is nothing"](83a-a-failed-read-was-taken-for-nothing.md) |
| 83 | [A refounding undid orders, and carried out a refused one](83b-a-refounding-undid-orders.md) |
| 83 | [A stale copy of the backup founded a network](83c-a-stale-copy-founded-a-network.md) |
| 83 | [The last settled epoch had no export after a disaster](83d-the-last-epoch-had-no-export.md) |
| 83 | [A pause and a repeated retirement did not wait for the backup](83e-a-pause-and-a-repeat-did-not-wait.md) |
| 83 | [An unmount looked like an empty log](83f-an-unmount-looked-like-an-empty-log.md) |
| 84 | [The documented payout debited hosts and never paid them](84-debited-and-never-paid.md) |
| 85 | [A withdrawal was served twice, or never](85-withdrawal-served-twice.md) |
| 86a | [After an upgrade in epoch 1, the feed doubled all funds](86a-the-feed-doubled-opening-funds.md) |
| 86b | [An upgrade called a sound module broken](86b-an-upgrade-blamed-the-module.md) |
| 86c | [Orders of an upgraded epoch had no sums](86c-upgraded-orders-had-no-sums.md) |
| 87 | [A revocation was undone or forgotten, and a takeover ripened in an outage](87r-revocations-in-the-rules.md) |
| 87, 92 | [Commands said that a stolen key was out, and it was not](87k-commands-left-a-stolen-key-working.md) |
| 87, 91 | [An interrupted order undid a later key command](87t-an-interrupted-order-undid-a-key-command.md) |
| 88a | [One message killed keepers or hosts](88a-small-messages-decoded-large.md) |
| 88b | [Tiny proofs used up a keeper's open files](88b-proofs-used-up-open-files.md) |
| 88c | [One keeper filled the others' disks](88c-one-keeper-filled-disks.md) |
| 88x | [Refused orders used up sound keepers' rations](88x-refused-orders-used-up-rations.md) |
| 88 | [An archive's rows were decoded with no bound](88r-rows-were-decoded-unbounded.md) |
| 89 | [One keeper's refusal ended a call](89a-one-keepers-refusal-ended-a-call.md) |
| 89 | [One keeper's false news kept its hosts unpaid](89b-false-news-kept-hosts-unpaid.md) |
| 89c | [A bad dealer left a sound keeper no share](89c-a-bad-dealer-among-four.md) |
| 90a | [A vouched majority could not pass on an old snapshot](90a-an-old-snapshot-had-no-cosigner.md) |
| 90b | [A keeper that missed a removal refused its leader](90b-a-missed-removal.md) |
| 90c | [A successor never heard of the keeper that it replaced](90c-a-successor-never-filled.md) |
| 90d | [One wrong clock stopped a network that had just grown](90d-one-clock-was-a-majority.md) |
| 90e | [A refill waited for a hung disk at every file](90e-a-hung-disk-was-asked-again.md) |
| 90f | [A keeper that missed two replacements knew nobody](90f-two-missed-replacements.md) |
| 90g | [A removed keeper that still ran stopped a bare majority](90g-a-removed-keeper-stopped-a-majority.md) |
| 90h | [Two sound keepers of three elected nobody after a missed replacement](90h-no-election-after-a-missed-replacement.md) |
| 91 | [A relay refused a claim that it had got sealed](91a-a-sealed-claim-was-too-late.md) |
| 91, 103 | [Four rules cost honest hosts their pay](103r-rules-that-cost-honest-pay.md) |
| 91 | [Refused and older orders counted later](91r-one-rule-of-cutoffs.md) |
| 91 | [A goodbye's copy ended a later allowance](91u-a-goodbyes-copy.md) |
| 92 | [Two owners' commands exited with 0 for what they had not done](92b-owners-commands-did-less.md) |
| 92 | [A debit by hand left a withdrawal or a hold behind](92r-debits-of-the-deposit.md) |
| 92 | [Exit codes hid what had happened](92-exit-codes-and-repeats.md) |
| 93 | [A split price, a subtotal and a mistyped pool passed](93-misread-figures.md) |
| 94 | [A rotten file was taken for an outage](94a-rot-was-taken-for-an-outage.md) |
| 94 | [A torn sector ruined an acknowledged proof](94b-a-torn-sector-ruined-a-proof.md) |
| 94 | [One lost old file ended backups, refills and refounding](94c-one-lost-file-ended-backups.md) |
| 94 | [What rotted in a backup stayed so](94d-rot-in-a-backup-stayed.md) |
| 94 | [Two more kinds of damage blocked payments](94e-damage-that-still-blocks-payments.md) |
| 95 | [The auditor missed credits, and accused honest customers](95-the-auditor-missed-credits.md) |
| 96a | [A faulty leader made look-ups stale](96a-stale-look-ups.md) |
| 96b | [What one faulty keeper can still do](96b-what-one-liar-can-still-do.md) |
| 96c | [A leader that feigned slowness held posts](96c-a-slow-leader-is-relieved.md) |
| 96d | [Commands showed one keeper's false answer](96d-look-ups-on-one-word.md) |
| 96e | [Look-ups gave an answer that never was, or none](96e-an-answer-that-never-was.md) |
| 96f | [Two hung keepers left a look-up to one keeper's word](96f-hung-keepers-left-one-word.md) |
| 96g | [One keeper could misstate what was changing](96g-answers-as-of-one-entry.md) |
| 96h | [One keeper could falsify a stream of facts](96h-facts-on-one-word.md) |
| 96r | [A leader that hid changes of keepers forked the record](96r-two-hidden-changes.md) |
| 97 | [Cheats did better than the stated odds and costs](97r-odds-and-costs.md) |
| 97 | [Root wrote through a folder that a service had swapped for a link](97k-root-wrote-through-a-swapped-folder.md) |
| 98x | [An order needed a way to two keepers](98x-an-order-needed-two-ways.md) |
| 98 | [A debit took funds that too few keepers could confirm](98k-a-debit-that-nobody-could-confirm.md) |
| 98 | [Sound backups held up debits](98a-sound-backups-held-up-debits.md) |
| 98 | [Keepers without their mount confirmed too much, or too little](98b-keepers-without-their-mount.md) |
| 99 | [Small calls for a statement took a keeper past its memory](99a-small-calls-held-large-reads.md) |
| 99 | [Idle classes took every keeper past its memory](99b-idle-classes-ran-at-once.md) |
| 99 | [One item of the feed took all keepers past their memory](99c-the-feed-loaded-whole-epochs.md) |
| 99 | [One failed call made a refill fill the disk](99d-a-refill-gave-its-bucket-up.md) |
| 99 | [A refill waited for its bucket though the disk had room](99g-a-refill-waited-though-it-had-room.md) |
| 99 | [Memory under a real cap](99m-memory-under-a-real-cap.md) |
| 99 | [An owner's orders were counted, but not their size](99e-owners-orders-had-no-bound-in-size.md) |
| 99 | [A limited key stores orders, and takes IDs (open for credits)](99f-a-limited-key-takes-ids.md) |
| 99 | [One epoch's orders took all keepers past their memory](99o-an-epochs-orders-passed-the-memory.md) |
| 99 | [A refounding dropped fields of rules 6](99r-a-refounding-dropped-fields.md) |
| 100a | [A keeper stayed out after its link was mended](100a-a-keeper-stayed-out.md) |
| 100t | [Thin links deposed a sound leader](100t-thin-links-deposed-a-leader.md) |
| 100b | [A lone keeper was named when a second joined](100b-a-lone-keeper-was-named.md) |
| 100c | [Short cuts deposed a sound leader](100c-short-cuts-deposed-a-leader.md) |
| 100d | [A host that had slept accused sound keepers](100d-a-sleeping-host-accused-keepers.md) |
| 101 | [A host with a right runner lost most of its pay](101-runners-lost-pay.md) |
| 102 | [A frozen site or dropped connections cost hosts an epoch](102-waits-without-a-deadline.md) |
| 103 | [Outages in a row cost a host with hooks its pay](103s-outages-in-a-row.md) |
| 103 | [An order with `at_once` took back the time that an outage had added](103t-at-once-took-time-back.md) |
| 103 | [Running hosts lost pay at the seal, in an outage and on leaving](103-running-hosts-lost-pay.md) |
| 103 | [Hosts heard the challenge late](103c-late-challenges.md) |
| 104 | [A customer's job stayed paused](104-a-job-stayed-paused.md) |
| 105 | [One reader took a relay out of service](105a-one-reader-stopped-a-relay.md) |
| 105 | [A hung bucket held up all look-ups at a relay](105b-a-hung-bucket-held-a-relay.md) |
| 105 | [A relay with a proxy variable served no module](105c-a-relay-took-two-ways-to-keepers.md) |
| 105 | [The newest epoch needed the bucket for its export](105d-kept-epochs-needed-the-bucket.md) |
| 105 | [A plain debit needed the bucket](105e-a-plain-debit-needs-the-bucket.md) |
| 105 | [An overload does more harm than at 6be6c20](105f-overload-got-worse.md) |
| 106 | [The verifiers failed honest epochs, and passed a damaged one](106-the-verifiers-disagreed.md) |
| 107 | [The explorer dropped verdicts, and gave wrong figures](107-the-explorer-was-wrong.md) |
| 108 | [Tests had been loosened](108-loosened-tests.md) |
| 109 | [A relay let caches keep another host's verdict](109r-a-relay-let-caches-keep-a-name.md) |
| 109 | [Examples stopped, and answers misled](109a-misleading-answers.md) |
| 109 | [A removed pool still barred old hosts](109h-a-removed-pool-barred-old-hosts.md) |
| 109 | [A sound backup in a bucket could not be verified](109k-verify-failed-on-a-sound-bucket.md) |
| 110 | [Pages disagreed, and promises had become weaker](110-docs-that-disagreed.md) |
| 111 | [The leads of version 5's testers](111-leads.md) |
| 116 | [One rule for files of rows](116-one-rule-for-files.md) |
| 118 | [What a host keeps, and its documented steps](118-a-hosts-folder.md) |
| 120, 126 | [Figures that were not true](120-wrong-figures.md) |
| 124 | [After a late epoch, keepers seemed to answer nothing](124-standbys-piled-up.md) |
| 129 | [A payout paid twice, or never](129-a-payout-paid-twice-or-never.md) |
| 130 | [An old roster forked six keepers](130-an-old-roster-forked-six-keepers.md) |
| 131 | [One restart hid an old disk from `assay vouch`](131-a-restart-hid-an-old-disk.md) |
| 132 | [A backup passed on no evidence](132-backup-on-no-evidence.md) |
| 133 | [The defaults lost money](133-defaults-lost-money.md) |
| 134 | [Keys that had lost their right read new payout addresses](134-former-readers.md) |
| 135 | [`go-live` misread files](135-go-live-misread-files.md) |
| 136 | [Guards on orders had gaps](136-gaps-in-guards.md) |
| 137 | [One keeper's word was still taken](137-one-keepers-word.md) |
| 137 | [Commands took one keeper's status for the network's](137c-one-keepers-status.md) |
| 140 | [Root emptied a file through a link in the payouts folder](140-root-emptied-a-file-through-the-payouts-folder.md) |
| 147 | [Payouts stopped, and no alert fired](147-payouts-stopped-with-no-alert.md) |
| new | [One keeper could forge an order](one-keeper-forges-an-order.md) |
| new | [One slow post cost a host a quarter of its pay](one-slow-post-cost-a-quarter.md) |
| new | [A restart near the seal cost a far host a fifth of its pay](restart-skips-the-safe-post.md) |
| new | [A common kind of improper vote hid a rare one, and failed CI by chance](a-common-violation-hid-a-rare-one.md) |
| new | [`assay keys replace` cancelled a change of keepers in silence](a-change-cancelled-in-silence.md) |
| new | [Commands with an old network file gave up before their search reached the list](search-ends-too-soon.md) |
| new | [A removed relay lost the keepers, and a cancelled change never passed a relay](relays-miss-rosters.md) |
| new | [A relay followed and stored one keeper's roster](a-relay-followed-an-unsigned-roster.md) |
| new | [One start with another network's file erased what a host had followed](followed-file-erased.md) |
| new | [The explorer counted the keepers that were ordered, and not those that vote](explorer-counts-the-wrong-keepers.md) |
| new | [The explorer said "No quorum" while two of five keepers hung](explorer-and-two-hung-keepers.md) |
| new | [A new account's earnings were not listed until the next epoch](earnings-of-a-new-account.md) |
| new | [One client that listed accounts held up the log](a-list-held-up-the-log.md) |
| new | [The API's port computed handshakes for clients that had gone](handshakes-for-clients-that-left.md) |
| new | [Ordinary exports took a keeper and a relay past their memory limit](exports-pass-the-memory-limit.md) |
| new | [Readers that stalled held up every export at a keeper](stalled-exports-hold-up-others.md) |
| new | [Probes on one connection hid that the other was stuck](probes-hide-a-stuck-connection.md) |
| new | [Calls with short deadlines never left a hung keeper or relay](short-deadlines-and-hung-servers.md) |
| new | [In a short work phase, a keeper that hung near the seal cost its hosts a quarter](no-time-to-change-keepers.md) |
| new | [The facts example waited a minute at a keeper's private port](facts-example-at-a-private-port.md) |
| new | [After clocks are put back, an outage splits record time between keepers](outage-splits-record-time.md) |
| new | [A runner whose latency varied earned little](uneven-latency.md) |
| new | [A lying relay delayed a module](relay-stretches-a-module.md) |
| new | [Replacing the only relay stranded its hosts](empty-list-strands-hosts.md) |
| new | [`assay watch` ended at any change of keepers](watch-ends-with-a-change.md) |
| new | [A relay's word that a keeper is gone](a-relays-word-that-a-keeper-is-gone.md) |
| new | [Exports and watchers behind a relay without a quorum](relays-without-a-quorum.md) |
| new | [The facts example never ended when its output failed](facts-example-never-ends.md) |
| new | [The relays' tests under the race detector, and a race](relays-tests-and-the-race-detector.md) |
| new | [Exports of a larger past took a keeper beyond its memory limit](exports-of-a-larger-past.md) |
| new | [Under a sound module, unopened fakes were checked before paid claims](unopened-fakes-went-first.md) |
| new | [A relay of version 3 spoils large exports of version 4](old-relay-spoils-exports.md) |
| new | [The recall took old fees and burns out of later rewards](recall-took-old-fees-from-later-rewards.md) |
| new | [Two refusals of a repeat read as if nothing had been carried out](refusals-of-repeats-misled.md) |
| new | [The guard against subtotals refused plain credit files](subtotal-guard-refused-credits.md) |
| new | [A refounding locked a bond that had been freed](refounding-locked-a-freed-bond.md) |
| new | [After a refounding, a machine's burn was paid out as earnings](an-offending-machine-stayed-funded.md) |
| new | [The recall hid a credit, and counted an adopted host twice](the-recall-miscounted.md) |
| new | [A refounding from version 2 paid the back pay twice](back-pay-made-good-twice.md) |
| new | [A typed 2,500 credited 2](a-comma-split-an-amount.md) |
| new | [A keeper that did not know record time served its own clock, or led and stamped nothing](keeper-without-record-time.md) |
| new | [A later hold started a held epoch](later-hold.md) |
| new | [A sound module whose samples were slow to confirm lost every honest claim](slow-samples-lost-honest-claims.md) |
| new | [One claim of slow units cost a validator its other votes](a-slow-fake-cost-other-votes.md) |
| new | [Without executable memory, a deep unit had no result](deep-calls-with-no-compiler.md) |
| new | [A runner's path in a config file started from the working folder](runner-path-in-a-config-file.md) |
| new | [One large order shut the operator out of a keeper](one-order-shuts-the-operator-out.md) |
| new | [A keeper that had lost its archive said that it was ready](ready-without-its-archive.md) |
| new | [A refounding locked out a host that was being paid, and took its earnings](refounding-raises-bonds.md) |
| new | [A relay kept a roster that had been cancelled](relay-keeps-a-cancelled-roster.md) |
| new | [A relay whose disk hung froze, and said that it was ready](relay-with-a-hung-disk.md) |
| new | [With slow disks, no election ever ended](slow-disks-elect-for-ever.md) |
| new | [With syncs of 5 s, elections took minutes or never ended](slower-disks-elect-for-minutes.md) |
| new | [A refill over a slow link kept sending its snapshot again](refill-over-a-slow-link.md) |
| new | [The hosts of an overloaded network all dialled the keepers](search-floods-the-keepers.md) |
| new | [After each start, the first look-up of an old epoch read every later one](first-look-up-walks-the-archive.md) |
| new | [`host leave` said "has left" of a machine that had said no goodbye](left-with-no-goodbye.md) |
| new | [Tests that failed by chance](tests-that-failed-by-chance.md) |
| new | [The upgrade tests starved each other](upgrade-tests-starved-each-other.md) |
| new | [Undoing a transfer wiped the host's unpaid earnings](undoing-a-transfer-wipes-earnings.md) |
| new | [The upgrade burnt every honest bond on a module that the last release had miscompiled](upgrade-burnt-bonds-on-a-module.md) |
| new | [`assay watch` accused an honest keeper when the last relay was removed](watch-accuses-an-honest-keeper.md) |
| new | [An order could change several keepers at once](an-order-changed-many-keepers.md) |
| new | [A file of over 10,000 rows could not be finished once a bad row was mended](large-file-cannot-be-mended.md) |
| new | [A debit obeyed another order's receipt](another-orders-receipt.md) |
| new | [A debit that the command itself refused was carried out by its first try](refusal-that-no-keeper-saw.md) |
| new | [A delayed `assay params` undid a later one](params-signs-again.md) |
| new | [Three tests had become less strict](three-tests-went-slack.md) |
| new | [Five checks had become less strict](five-checks-went-slack.md) |
| new | [More tests had become less strict under version 4](more-tests-went-slack.md) |
| new | [A cartel's token claims shrank the table in epoch 1](token-claims-shrink-the-table.md) |
| new | [One small key could inflate the table through the scale's floor](one-small-key-raises-the-floor.md) |
| new | [A fake with some zeros that opened at the last moment paid only the base fee](fake-with-zeros-pays-the-base-fee.md) |
| new | [The test network took a failed unit's zeros for a leak](zeros-taken-for-a-leak.md) |
| new | [A refounding forgot the units of the weights](refounding-rescales-weights.md) |
| new | [One wrong reading of the time cost a host its raises](one-wrong-reading-of-the-time.md) |
| new | [A join overtook the order that was to undo it](a-join-overtakes-its-undoing.md) |
| new | [A cartel took the table while a module failed on a third of its units](cartel-keeps-weight-on-a-broken-module.md) |
| new | [A lone keeper that crashed just after an undo did not run again](lone-keeper-after-an-undo.md) |
| new | [`keepers renew` skipped a keeper that was leaving](renewal-skips-a-leaving-keeper.md) |
| new | [A hung disk could count as able to store proofs](hung-disk-counted-for-proofs.md) |
| new | [A founder whose share and handover were both damaged did not start](founder-with-damaged-share.md) |
| new | [`keeper init` refused to repair a keeper made by `init --deal`](dealt-keeper-cannot-be-repaired.md) |
| new | [A validator could make both verifiers accuse an honest keeper](half-a-call.md) |
| new | [A host misjudged the pace of its own claim after an outage](host-misjudged-its-pace.md) |
| new | [A claim whose samples failed slowly held an epoch open at no cost](slow-failures-hold-an-epoch.md) |
| new | [Distant keepers split their votes for a minute](split-votes-for-a-minute.md) |
| new | [A thief with a host's key could leave, become an owner, and move the funds](stolen-key-becomes-an-owner.md) |
| new | [One slow disk let one validator hold every epoch open](late-votes-hold-an-epoch.md) |
| new | [The votes whose delay caused a keeper's word were not excused](votes-before-the-word.md) |
| new | [Of several ballots that a keeper held across the deadline, only the first were excused](a-second-held-ballot-lost-its-pay.md) |
| new | [A receipt with index 0 changed when its ballot was repeated](a-receipt-with-index-0-changed.md) |
| new | [A plain debit while the recall read was paid twice](debit-during-the-recall.md) |
| new | [One busy owner kept the recall from ending](a-busy-owner-held-the-recall.md) |
| new | [A former host's key could become an owner once the record had forgotten it](former-host-is-forgotten.md) |
| new | [A credit to a leaked key reached whoever had adopted it](credit-reached-an-adopter.md) |
| new | [A delayed `assay params` undid a later one that left the value as it was](params-undid-a-value-that-stayed.md) |
| new | [A repeated debit read as refused if its account closed while the command ran](account-closes-during-a-repeat.md) |
| new | [`assay status` named epoch 18446744073709551614](status-underflow.md) |
| new | [A cartel's invalid votes had keepers call second committees that could not cover](invalid-votes-pass-for-turnout.md) |
| new | [Keepers took a signer with no owner, which both verifiers refuse](signer-with-no-owner.md) |
| new | [A retried ballot could get a receipt of duplicates](retry-got-a-receipt-of-duplicates.md) |
| new | [A backup's damaged network file or genesis exited with 2](a-backups-damaged-network-file.md) |
| new | [A repair advised the operator to remove a sound keeper](a-repair-offered-an-undo.md) |
| new | [An owner's repeat was refused, though its first try was carried out](an-owners-repeat-met-its-first-try.md) |
| new | [A backup exited with 0 by the first file of a network that had grown](backup-by-the-first-file.md) |
| new | [The release archive's manual had dead links](dead-links-in-the-archive.md) |
| new | [A credit whose output was lost looked as if it had failed](lost-output-looked-like-a-failure.md) |
| new | [Four more commands run as root left files that their user could not open](more-of-roots-files.md) |
| new | [One slow request of a runner cost a fifth of its score](one-slow-request-shrank-the-rest.md) |
| new | [A runner whose latency varied widely earned nothing](widely-varying-latency.md) |
| new | [A runner whose copies share a device was killed again and again](copies-on-one-device-were-killed.md) |
| new | [A lone keeper's backup after a crash exited with 0, and lacked an epoch](a-lone-keepers-backup-after-a-crash.md) |
| new | [A runner with a long, steady latency lost its score](a-long-latency-counted-twice.md) |
| new | [An owner's refused top-up exited with 0](a-refused-top-up-exited-with-0.md) |
| new | [An interrupted `init --deal` looked complete](a-cut-deal-looked-complete.md) |
| new | [`host test` did not convert weights to an ordered cost](host-test-and-an-ordered-cost.md) |
| new | [The audit called a later keeper's receipt damaged](later-keepers-receipt.md) |
| new | [`host leave` said that a key with weight and no bond had left](leave-with-no-bond.md) |
| new | [A lost adoption needs the machine's first key](lost-adoption-needs-the-first-key.md) |
| new | [A restarted host took its own late claim for another process's](own-late-claim-taken-for-a-twin.md) |
| new | [With very slow syncs on a majority, no epoch ends](slow-commits-end-no-epoch.md) |
| new | [The soak ran out of open files as it started](the-soak-ran-out-of-files.md) |
| new | [A host that had been stopped for a second did not hedge for nine](a-stopped-host-did-not-hedge.md) |
| new | [A starved keeper held claims past the seal](a-starved-keeper-held-claims.md) |
| new | [Votes that waited for a held ballot were never sent](votes-behind-a-held-ballot.md) |
| new | [A client with short deadlines never left an overloaded keeper](short-calls-stay-in-an-overload.md) |
| new | [An election of 15 ms failed a change of keepers](an-election-failed-a-change.md) |
| new | [A lower `--max-score` leaves the alert for low funds on](a-lower-target-leaves-the-alert.md) |
| new | [Credits by key became so slow that a fault test ran out of time](credits-by-key-became-slow.md) |
| new | [A raise that an outage held up lowered a capped host's pay](a-held-raise-lowered-the-pace.md) |
| new | [A client that was closed during a race kept a connection](close-during-a-race.md) |
| new | [A short pause sent clients to an overloaded keeper](the-race-chose-a-full-keeper.md) |
| new | [Faults of the operator's tools](the-operators-tools.md) |
| new | [A leader that passed heartbeats could censor for good](a-censor-passed-heartbeats.md) |
| new | [A keeper believed another's forged archive](a-forged-archive-was-believed.md) |
| new | [One false answer to Watch wedged a host](one-false-answer-wedged-a-host.md) |
| new | [One keeper's old or false news made hosts discard their work](old-news-discarded-the-work.md) |
| new | [One batch of repeated openings outgrew an export](repeated-openings-outgrew-an-export.md) |
| new | [Keepers began a second backup under the mount point](a-backup-began-under-its-mount-point.md) |
| new | [The keepers' tests failed on a busy machine](test-hosts-ignored-outages.md) |
| new | [A refill waited for ever for a keeper whose disk hung](a-refill-waited-for-a-hung-disk.md) |
| new | [Some orders were reported done on one keeper's word, and a guard ignored the pool](orders-on-one-keepers-word.md) |
| new | [A wait for the bucket was charged as CPU](a-wait-was-charged-as-cpu.md) |
| new | [One faulty keeper could block a change of keepers, or leave a newcomer no share](one-keeper-spoils-a-change.md) |
| new | [A twin deal spoils stored handovers, and false complaints block a change](twin-deals-and-false-complaints.md) |
| new | [A draft skipped the checks of its command](drafts-skipped-checks.md) |
| new | [Hosts did not raise their claims after an outage over the seal](no-raise-after-an-outage.md) |
| new | [Four small bugs in the fixes of hosts](leaving-and-resuming.md) |
| new | [One old disk lost confirmed orders after two keepers had become three](two-keepers-became-three.md) |
| all | [The testers of version 6, and what the fixes cost](../testers-of-version-6.md) |
| new | [Dials that a forwarder had accepted outlasted an outage](a-forwarder-held-dials.md) |
| new | [A leased newcomer, warnings without advice, and a void draft](a-leased-newcomer-and-two-messages.md) |
| new | [A lost record cost its index, and held up refills](a-lost-record-cost-its-index.md) |
| new | [A store that failed late in a refill filled the disk](a-store-that-failed-late-in-a-refill.md) |
| new | [An export gave up though two keepers answered](an-export-gave-up-beside-hung-keepers.md) |
| new | [Ditto marks beside a note of two lines dropped a row](ditto-marks-beside-notes.md) |
| new | [Last copies that block a refill](last-copies-block-refills.md) |
| new | [Ditto marks still shifted amounts and dropped rows](more-ditto-marks.md) |
| new | [One false status spoilt an explorer until it restarted](one-status-spoilt-the-explorer.md) |
| new | [Paged proofs missed lines](paged-proofs-missed-lines.md) |
| 138 | [Two keepers with a wrong runner outran four sound ones](138-a-quick-wrong-runner.md) |
| new | [One keeper's accusations held an epoch open, and spared fakes their bonds](accusations-held-a-claim-open.md) |
| 139 | [Figures were wrong](139-figures-are-wrong.md) |
| 143, 148 | [A flooded log, PowerShell's files and a buffering proxy](three-small-faults.md) |
| new | [A replaced key was told that its claim had counted](a-replaced-key-repeated-a-sealed-claim.md) |
| 142 | [Restarted relays throttled their own hosts](142-relays-throttled-their-hosts.md) |
| 143 | [Hosts' costs were charged to connections, or to nobody](143b-costs-by-key.md) |
| 145 | [Claims past 131,072 waited for a second call](145b-a-call-had-a-ceiling.md) |
| 140 | [Retired keepers' keys give every future seed](140-retired-keys.md) |
| 148 | [A checker's runner, a proxy, a renewal and an example](148-small-faults.md) |
| 150 | [Promises were cut, and pages contradicted each other](150-the-docs-slipped.md) |
| 141 | [A large network could not refill or replace a keeper](141-a-large-network-cannot-refill.md) |
| 133 | [A feeder's forgery founded a network](a-forged-backup.md) |
| 148, new | [A lost certificate, a receipt, a spare and a feeder](four-faults-of-the-operators-tools.md) |
| new | [A bucket, a survivor and an empty ID in `assay init`](three-faults-of-init.md) |
| 145 | [Bulk orders restarted a slow list](145c-bulk-orders-restarted-a-list.md) |
| 145 | [A frozen keeper held a reader's facts back](145d-a-frozen-keeper-held-facts-back.md) |
| 146 | [A host took silence for "no news", and acted on events](146-silence-and-state.md) |
| 143 | [One faulty keeper filled the others' memory, disks and logs](143a-one-keepers-costs.md) |
| 144 | [On thin links keepers choked on their own traffic](144-thin-links-choked.md) |
| 145 | [Catching up was slow, and a settlement put a slower keeper out of service](145a-slow-catching-up.md) |
| 145 | [A settlement after second committees stopped every keeper for seconds](145e-a-settlement-stopped-every-keeper.md) |
| new | [The examples took one keeper's word of an order](the-examples-took-one-keepers-word.md) |
| new | [The PostgreSQL example added up part of a statement](the-loader-added-up-part-of-a-statement.md) |
| 137, 139 | [A repeat, a feed and a page that said what was not so](three-answers-to-readers.md) |
| new | [A path that had mended stayed in its pause](a-mended-path-stayed-paused.md) |
| new | [One keeper falsified what `assay status` said of the network](status-took-one-keepers-word.md) |
| new | [A refounding forgot roles, and the IDs of lost payouts](a-refounding-forgot-roles-and-payouts.md) |
| 130 | [A liar and a retired key filled a newcomer with their own record](a-retired-key-filled-a-newcomer.md) |
| new | [The compiler compared a mask with zero wrongly](a-mask-compared-with-zero.md) |
| new | [A module's dead code stopped the process that loaded it](dead-code-stopped-the-tuning.md) |
| new | [A stored module with a mistyped select lost its compiled code](a-mistyped-select-was-not-compiled.md) |
| new | [An old index that could not be read stopped a refounding](an-unreadable-index-stopped-a-refounding.md) |
| new | [A keeper's own rotten record refused every copy of its openings](a-rotten-record-refused-every-opening.md) |
| new | [The compiler gave wrong signs of two lanes on arm64](signs-of-two-lanes-on-arm64.md) |
