# A successor took over before it had the leaving keeper's older proofs

**Found by** a model's independent test of the core, with a checked record of requests, after the other fixes of bug 7.

**How it showed.** One keeper kept 1,000 epochs' openings and the others 2. It was replaced by one with the same setting, and either was restarted once meanwhile. `status --wait` exited 0, the old keeper was stopped as the page says, and the proofs of 15 or 16 epochs of 20 were on no keeper.

**Cause.** A newcomer joined once it had the log and its share. The leaving keeper then dropped out of "all other keepers", so the newcomer concluded that nobody had the files. Without a restart the copy went on over a connection that outlived the membership, which hid this.

**Fix.** A newcomer joins only once it has all openings within its retention. It gives up on them after a minute in which it could store none, since a dead keeper could otherwise never be replaced.

**Test.** `TestASuccessorGetsTheOpeningsThatOnlyTheLeavingKeeperKept`, which fails without the fix. The finder's script passes.

**Cost.** A change of keepers lasts until the openings are copied. It takes a minute longer if a keeper is down and the others lack an epoch that the newcomer would keep. If the only keeper with those epochs is away for longer than that, they stay on its disk alone.
