# A power cut could lose a payout's file after its debit

**Found by** reading, in a model's independent test of power cuts.

**How it showed.** A trace of `assay debit --csv` showed no sync of the file or its folder. So if `earnings --out` was killed between naming the file and syncing the folder, the repeated payout's `[ -e ]` found the file and debited it. A power cut before the receipt would then take the list of what had been debited, and other rows under that ID are refused. We did not play the cut itself.

**Cause.** The script takes a name that exists for one that is durable, as in [the printed key](12b-printed-key-not-durable.md).

**Fix.** `credit` and `debit` sync their file, its folder and that folder's parent before they give the order. A `sync` in the page's script would not have reached copies of it, or files that other programs write. Pipes and read-only files pass as before.

**Test.** `TestAPayoutsFileIsMadeDurableBeforeItIsDebited`, tagged `external`, fails without the fix.

**Cost.** Three syncs for each command with `--csv`.
