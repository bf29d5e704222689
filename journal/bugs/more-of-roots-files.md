# Four more commands run as root left files that their user could not open

**Found by** a model's independent test of the operator's tools, in [the first fix](58c-roots-files.md).

**How it showed.** After `keeper init` as root to repair a certificate, the keeper exited at every start. `keys replace` made the operator's key root's. A first `keeper backup` and `host init` did the like.

**Cause.** The first fix covered files that replace others, and those of data folders. New files elsewhere stayed root's, so that no secret would be given away.

**Fix.** A new file goes to the owner of its private folder, and so do a node's own keys. A next key goes to the owner of the key that it succeeds. A new key of the operator, an owner or the authority stays root's, since the folder's owner may have no right to it.

**Tests.** `TestWhatRootSetsUpForANodeBelongsToItsUser` and `TestAKeyThatRootReplacesKeepsItsOwner`. `TestRootGivesAwayNothingElse` now has the other secrets too.

**Cost.** None.
