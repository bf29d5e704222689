# A host misjudged the pace of its own claim after an outage

**Found by** a model's independent test of the fix of [bug 21c](21c-capped-pace.md), which caused it.

**How it showed.** A host whose raise had waited out an outage made no further raise, and lost 7.5 to 10% of its pay. One that was restarted across the seal raised to a pace 27% lower.

**Cause.** The host noted a claim's pace when the post began, though the record goes by when it is logged. It also kept that figure only in memory.

**Fix.** `standing` has the logged claim's pace. Until that shows its own last post, the host reckons from when the post was answered, which errs towards raising.
It skips no raise under keepers of an earlier release, which scale every score by the whole phase.

**What failed.** In a rerun of the finder's script, a host was paused between the logging of a post and its answer. It took the claim for a late one, raised it, and lost 12%.
Past the published seal it now assumes that its claim was in time, until it hears of the new one.

**Test.** `TestHostRaisesInAddedTimeOnlyIfThatKeepsItsPace`.

**Cost.** One field in `Standing`.
