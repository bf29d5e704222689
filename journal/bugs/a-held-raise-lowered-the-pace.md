# A raise that an outage held up lowered a capped host's pay

**Found by** a model's independent test of the core, aimed at two late outages in one epoch.

**How it showed.** A host had a claim worth 74,200 on the record by the usual time. A pause of 1 s moved the seal, and the host reached its `--max-score` during a second pause. It earned about 9% less, in 3 of 3 runs.

**Cause.** [A claim is paced by when it is logged](21c-capped-pace.md), and only the host held back a raise that would lower its pace. It decides that before it posts, and the outage came afterwards. A capped host has no later raise that would mend it.

**Fix.** Rules 4 refuse a raise that would lower the pace by over 1%, so the earlier claim stands. The finder's script then earned 78,030.

**What was weighed.** Keeping the best pace of all posts would trust a root that is never opened: claim much and early, and do the work in added time. Asking again before each retry does not help, as a paused keeper already holds the post. With no tolerance, a steady host's ordinary raises would be refused by chance.

**What failed.** Hosts first logged the new refusal as a warning, which `TestHostWorksThroughOutagesThatMoveTheSeal` caught.

**Test.** `TestARaiseThatAnOutageHoldsUpLowersNoPace`.

**Checked.** The second verifier fails 17 of 30 invented networks without the rule. An independent test of the fix logged 114 such refusals in 26 epochs, and found no loss through them.

**Cost.** One more rule in both verifiers. A host of version 3 logs a warning at such a refusal, and so did ours at 53 of 178, probably as its view lags after an outage. The warning is true, and we left it.
