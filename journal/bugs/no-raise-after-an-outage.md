# Hosts did not raise their claims after an outage over the seal

**Found by** a model tester, on real processes. [A fix in rules 6](97r-odds-and-costs.md) had brought it in.

**How it showed.** Three of five keepers crashed at 10 s of a work phase of 40, and returned 3 s after the seal. Hosts were paid 87 to 89%.

**Cause.** The only post that a host had timed was its closing one, which waited out the outage. So it wanted a quarter of the phase to spare, and an eighth between two posts. Rules 6 had moved the seal by less than those three eighths. The claim stood with 40 s of work, and was paced over 45.

**Fix.** An outage that outlasts the usual seal may move it by two fifths of the phase. The same hosts were then paid 99 to 100%. A fix in the host alone would have left out those of version 5, which run under rules 6 too. A new host also raises at once if its post waited past the usual seal and no other is planned. That covers a host that is answered long after an outage which ended just before the seal.

**Cost.** After an outage that ends just past the seal, a machine's second key can work for two fifths of a phase, where it had a quarter. By arithmetic it then gains up to 29%, and not 20%. Rules 5 never gave less.

**Test.** `TestTheRulesLeaveTimeToRaiseAClosingPostThatWaitedOutAnOutage` plays a host's plan against the ledger. Without the fix, 27 of its 270 cases fail. `TestAClosingPostThatIsAnsweredLateIsRaisedOnceIfTheSealHasMoved` fails without the host's part. `TestBothVerifiersMoveTheSealAlikeAfterAnOutageAroundIt` meets the rule's edge, which the invented networks of rules 6 do not reach.
