# One item of the feed took all keepers past their memory

**Found by** a model tester, at 42241152.

**How it showed.** One call for an epoch of 1.5 million lines took every keeper to 1,440 MiB. Three readers in epochs of 250,000 lines each waited over 2 s for a page, against 10 ms for one reader.

**Cause.** The archive has lines by account, and the feed by time. A keeper decoded and sorted all of an epoch's lines at once, and had memory to keep only two large epochs.

**Fix.** Lines are sorted in runs of 32,768, which are merged into a file. Pages are read from there. The files are a cache, so the archive keeps its format, and old epochs gain too.

**Cost.** Up to 4 million items on the disk. Readers spread over more than that still cause loads, one at a time. The open epoch's items stay in memory, beside its lines.

**Tests.** `TestLargeEpochsAreSortedInFilesAndLoadedOnce`.
