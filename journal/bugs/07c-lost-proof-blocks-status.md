# One lost proof failed `status --wait` for 48 epochs

**Found by** a model's reading of the manual, and shown by its independent test of the keepers' storage.

**How it showed.** Once a proof was on no keeper, each keeper that started said "fetching proofs" until that epoch's retention ended. The procedures for restarts and lost disks wait for that to stop.

**Cause.** A proof that nobody has was not told from one whose holder had not answered.

**Fix.** A fetch notes who has answered. A proof that every keeper has denied is lost, and no replaced disk can make that worse, so it holds up nothing. It is still asked for, and still counted in `assay_keeper_unfound_proofs`.

**Tests.** `TestAProofIsLostOnlyOnceEveryKeeperHasSaidThatItLacksIt` and `TestAProofThatNoKeeperHasKeepsNoneWaiting`.

**What is left.** The verdict is not stored. A keeper that starts while another is down cannot know that a proof is lost, and waits for that one.
