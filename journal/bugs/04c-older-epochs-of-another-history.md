# Another history's older epochs were served until the scan reached them

**Found by** our own reading of the fix of [bug 4a](04a-another-networks-epochs.md), which left it open.

**How it showed.** Epochs 2 and 3 of another history of the same network were copied by hand into a keeper's `archive/`. It gave that history's verdicts for them. The scan might come a day later.

**Cause.** A look-up checked that an index was this network's, and not that it led to the keeper's log. No cheap link joined one index to the next.

**Fix.** From rules 4 on, an index has one more row: the stamp and previous hash of the checkpoint that its epoch started from. Those two name the epoch before. Every read of an epoch (look-ups, exports and statements) goes back by these rows from the log's own checkpoint, and remembers 16 bytes for each epoch. Older indexes are linked by the chain over their facts. The first file that does not fit is reported and fetched again.

If an index on the way is missing or damaged, the earlier epochs are taken at their word, as before. Otherwise one lost file would hide a lone keeper's whole past. So a wrong answer now takes a foreign file *and* a later bad one that is not yet repaired.

**Designs that lost.** A file of pins beside the archive is one more format, and covers no epoch from before the upgrade. The chain over facts alone needs no new row, but hashes every fact of a year before the first old look-up.

**A bug in the fix.** The first version refused epoch 2 and never repaired it. The repair checked epoch 2 against epoch 3, which was foreign too, and so found nothing wrong. It now asks the same question as a look-up does.

**Tests.** `TestAnotherHistorysOlderEpochsAreNeverServed`, which fails without the fix, and `TestOnlyEpochsThatLeadToTheLogAreRead`, for both kinds of link.

**Cost.** Some 45 bytes in each index; earlier releases ignore the row. After a start, the first look-up of an old epoch opens every later index once, and for those of rules 1 to 3 reads their facts and endings. That [took minutes](first-look-up-walks-the-archive.md), so the marks are now saved.
