# `host leave` said that a key had left while its claim was on its way

**Found by** a model's independent test of leads from earlier tests.

**How it showed.** A newcomer's connection stalled for 2 s as it posted its first claim. The command said that the host could be stopped. The claim then landed, and paid the fee of an unopened one.

**Cause.** The command trusted one look at the record. Only the running host knew of its post.

**Fix.** If a key has funds and no bond in a work phase that began before the command, the command waits for the seal before it judges. With `--now` it says goodbye, and to keep the host running.

**Tests.** `TestLeaveWaitsForAClaimThatIsOnItsWay`.

**Tried or weighed.** Asking the running host would be quicker, but a post can outlive the process that sent it.

**Cost.** Such a key's command, and a repeat of one that has finished, can take up to a work phase.
