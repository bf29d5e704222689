# Bug 2a: `assay keys replace` deleted the only copy of the operator's key

**Found by** a model's independent test that followed the other tests' leads. The test of the rules and money had read the line and not run it.

**How it showed.** No file held the key that `assay keys list` showed, so no order could ever be given again. Two ways led there:
a run that was cut short after its order and repeated with another network's file, and three overlapping runs. Six runs started
25 ms apart lost the key in 6 networks of 6.

**Cause.** On `WRONG_KEY` the command removed `operator.key.next`, to tidy up after a slip. That refusal speaks of the *old* key, and
says nothing of the next one. No lock was held either, so the last rename moved whatever was in `.next` by then.

**Fix.** No key file is ever removed. The command takes a lock in the key's folder before it reads any file, and so does
`replace-authority`, whose two runs could leave `ca.key` and `ca.pem` of different authorities. What the removal was for is now done
beforehand: a key that is not in force gets no next key beside it.

**A wrong guess.** The first plan locked the folder itself, as writers of the network file do. The command writes that file while it
holds the lock, so it would have waited 5 s for itself at each write. The lock is a file of its own, `.replacing.lock`.

**Tests.** `TestAReplacementRepeatedOnAnotherNetworkKeepsTheKeyInForce` and `TestOverlappingReplacementsTakeTurns` in `cmd/assay`. Both fail at 12f23fd.

**Cost.** A run that hangs on its link blocks others in that folder: each gives up after 10 s and says why. No format changes.
