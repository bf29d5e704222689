# The operator's key got the whole group key, off the record

**Found by** a model's independent review of the code, and shown with a program that uses only the public packages.

**How it showed.** Whoever held the operator's key for a second asked each keeper to reshare to a roster of one keeper, its own, and never ordered that roster. The threshold of one keeper is 1, so its share was the group's secret. Nothing entered the log or the keepers' logs. After the operator's key was replaced, it still foretold challenges and forged proofs that `assay verify` accepted.

**Cause.** `Reshare` checked a signature and dealt to whoever was listed. The rule that those who stay must be a majority was only in the operator's own tool.

**Fix.** There are two parts.

1. A keeper deals only if at most one keeper joins and one leaves, the others keep their identities, and the newcomer is below the new threshold. Each deal has a fresh random polynomial, so a newcomer gets one point of each, and many proposals add up to nothing. The comparison is with the roster in force, so a keeper that was only ordered does not count as staying.
2. A keeper deals only once an order that names the proposed keepers has been carried out, and logs a warning. Such a proposal carries no signature of the roster, so no client follows it.

A keeper also refuses to be founded from a resharing, by which the machine that runs `assay init` could have handed out a key that it knew.

**A wrong guess.** The first part alone looks enough, and is what the finder proposed. It is not. A thief who has one keeper of three, on the record and a minority, proposes to replace a second, and holds two shares of three with nothing more on the record. Withholding the newcomer's piece until the order fails too: with two keepers of four, the thief proposes to remove an honest one.

**Tests.** `TestNoShareIsDealtOffTheRecordOrToAMajorityOfStrangers`, `TestManyProposalsThatEachAddAKeeperAreRecordedAndMakeNoSignature`, `TestOnlyOneKeeperJoinsOrLeavesAtATime` and `TestAKeeperIsNotFoundedOnAKeyThatAnotherMade`.

**Cost.** A change of the rules, and one more order for each try at a change. A program that calls `Reshare` must send the proposal. The operator's key can still get the group key on the record, by adding keepers of its own. A key that was exposed under an earlier release may have got it unseen, and only a new network mends that.
