# Bug 42g: the table of trust understated what one keeper can do

> **Later:** Every keeper now checks signatures, and a second one each opening: see [no keeper's word alone](../keepers-check-each-other.md).

**Found by** writing a forgery for each row of "Who is trusted with what".

**How it showed.** The table gave one keeper "forged votes", and kept burning an honest bond for two. But a keeper knows the opened
outputs. One forged vote that backs a fake burns its validator's bond, and a forged order moves funds.

**Cause.** Only the keeper that proposes a command checks its signature and proof. The table did not draw the consequence.

**Fix.** The row now says so. The rules are unchanged, and keepers are still trusted not to lie. What
set [the false brief](11-a-false-brief.md) apart is that no audit saw it; each of these fails both verifiers. To prevent them, every keeper would have to
check every signature before it applies an entry, and hold every opening's proof. That is now done [for orders](one-keeper-forges-an-order.md).

| row | tests |
| --- | --- |
| a relay | `TestNoLieOfARelayCostsAHostAnything`, `TestARelayNeverSeesOutputs`, `TestARelayCannotTellAReaderAFalseVerdict` |
| one keeper | the five unsigned commands and the false rulings in `TestEachForgeryIsCaughtByWhatTheDocsSayAndByNoLess`; `TestOneKeepersMistakePunishesNobody`; `TestAClaimThatIsGivenUpEndsWithNoPayAndNoBurn`; `TestAFalseBriefBurnsNothingAndIsReported`. A leak of outputs leaves nothing to test. |
| two keepers | "a false ruling against an honest claim" in that first test |
| a majority | its forgeries that nothing catches. Knowing a seed early leaves nothing to test. |
| the operator's key | `TestTheOperatorsKeyIsReplacedOnlyByASoundSuccession`, `TestNoShareIsDealtOffTheRecordOrToAMajorityOfStrangers` |
| the certificate authority | `TestTheAuthorityCannotPoseAsAKeeperOrRelay`, `TestServerWithoutTheListedKeyGetsNoRequestWhateverItsAuthority` |
| the payments key | `TestWrongReplacedAndUnderPrivilegedKeysAreRefusedForEachKindOfOrderAndPost`, `TestARevokedPaymentsKeyCannotEvenRepeatItsOrder` |
| a host's key | `TestAThiefWhoIsNeverStoppedCostsAtMostTheAllowance`, `TestAReplacementUndoesAThiefsClaimAndGoodbye` |
| an owner's key | `TestAKeyIsReplacedAtAnyStepAndTheHostLosesNothing`, `TestAnOwnerIsKeptToItsFundsItsNamesAndItsShareOfTheLog` |
| the network file | `TestNoOwnersOrderOrConsentWorksTwiceOrElsewhere`, `TestProofOfAnotherNetworkWithTheSameKeysIsRefused` |

**Cost.** None.
