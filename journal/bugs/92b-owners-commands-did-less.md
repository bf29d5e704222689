# Two owners' commands exited with 0 for what they had not done

**Found by** a model tester. Both came with [the fix of exit codes](92-exit-codes-and-repeats.md), and were never released.

- `owner token` for 500 machines passed for a repeat of one for 3. It allowed for machines that had enrolled since, by comparing with `<=`. A token's secret now begins with a checksum of its terms, which costs 32 of its 256 bits (`TestOnlyATokenWithTheSameTermsIsARepeat`).
- `owner apply` passed over a column titled `new public key`, and replaced no key. Both of its value columns are optional, so an unknown title is now refused unless the file has both (`TestAFleetsFileLosesNoMistitledColumn`).

**A repeated `assay owner revoke` exited with 2,** which means that it never counted. `TestEveryKindOfOrderCountsOnceOrNever` showed it once it had that command, and fails without the fix. The command refused any key that was not in force. With no token in force it now gives the order. Beside another token it exits with 1, as it cannot tell a repeat from a typo. A repeat can cost an order's fee.

That test also has a stranger try each command. It still leaves changes of keepers and of the operator's key, upgrades, modules and the list of backups to tests of their own.
