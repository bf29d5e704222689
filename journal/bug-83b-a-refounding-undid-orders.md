# A refounding undid orders, and carried out a refused one

**Found by** a model tester, on real processes.

**How it showed.** A setting, a class, a lease and a revocation exited with 0 while the backup was away, and the new network lacked them. A revoked token came back. A lone survivor brought a debit that the others had refused.

**Cause.** Only orders on funds waited for the backup. A repeat of `owner revoke` is answered from a look-up, which never waits. A disk cannot know whether its last entries were committed.

**Fix.** Each order whose effect passes on waits for the backup. Tokens end with their network, as grants do. Sending a revocation for a token that is not listed would instead have confirmed a mistyped key. `init` names the orders that it replays from those last entries, and no longer claims that none is lost.

**Test.** `TestEveryKindOfOrderWaitsForTheBackupOrEndsWithItsNetwork`, which fails for a new field of an order; `TestNoTokenOutlivesItsNetwork`; `TestARefoundingNamesTheOrdersThatASurvivorDoesNotKnowToBeCommitted`.

**Cost, and what is left.** While a backup is away, those orders take effect and exit with 3. Owners make new tokens after a refounding. With no listed backup, a doubtful order is named but still carried out (`TestKnownIssueARefoundingCarriesOutADoubtfulOrder`). No rule can do better: the survivor's disk is the same whether the lost keepers confirmed that order or refused it, and leaving such orders out [lost confirmed debits](backup-before-money.md#wrong-guesses).
