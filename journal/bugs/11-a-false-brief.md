# Bug 11: one keeper could burn honest validators' bonds with a false brief

**Found by** a model's independent review of the design and the code.

**How it showed.** A fake committed to the output of unit 0 in every unit. One keeper told a validator that the claim's score was 1, so
every sample was unit 0, and the unchanged host signed tags that matched the fake's opening. That keeper logged the ballot. The host lost
140,000 and all its weight, 3 runs of 3, and both verifiers passed the export. The documents said that a burn takes two keepers, and that
an audit shows it.

**Cause.** A ballot commits to its briefs with `briefs_hash`, but only the keeper that proposed it looked at that. It was
[a choice for speed](../cover.md), made with lying relays in mind. The check that guards against a party must not be left to that party.

**Fix.** Under rules 4 every keeper checks the hash when it applies a ballot, and refuses the ballot whole. Rules 3 still count it. Under
both, the audit and the second verifier report it. Hosts do nothing new: they already fetch their briefs again after this refusal.

| option | why not |
| --- | --- |
| Count the votes, and excuse them at settlement | A cheat would name a false brief, and back fakes at no risk. |
| Hash the claim's key and score into each tag | Every host would need an upgrade, and the lie would look like a lazy validator. |

**A wrong guess.** We meant to call every such refusal a discrepancy. But a brief of the second round changes when its claim is called.
A validator can vote on a claim that is not called yet, and an honest keeper takes that ballot, which the call may then overtake on its
way to the log. Any validator could so have made a true export fail its audit. The verifiers therefore accept the hash of the record's briefs as they stood after any
earlier entry. The rules need no such search: they refuse that ballot too, and no honest host makes one.

**Elsewhere.** A host also takes the challenge, the settings and the seal from one keeper. It checks them against the seal's ID, which
its ballot names. A false finding only makes it vote the zero tag, which is no offence.

**Tests.** `TestAFalseBriefBurnsNothingAndIsReported` in `internal/inspect/audit` plays both rounds, and shows that the same votes on the
true brief still burn. `TestABallotThatACallOvertookBlamesNoKeeper` is beside it. `verifier/test/strays.test.ts` has both verifiers name
such a ballot under rules 3 and 4, and the invented networks now log overtaken ballots.

**Cost.** Every keeper, and not one, hashes 44 bytes for each claim that a ballot votes on. In the first round that is done while the
entry is read ahead, on all cores. It was not timed. A ballot that was logged before an upgrade to rules 4 still counts in that epoch.
