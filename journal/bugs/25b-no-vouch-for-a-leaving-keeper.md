# A leaving keeper could not be vouched for

**Found by** a model's independent test of the operator's tools.

**How it showed.** After a power cut during a change, a bare majority of the voters returned, with the leaving keeper among them. The record asked for vouches, `assay status` did not list that keeper, and `assay vouch` said that the network had no such keeper.

**Cause.** Clients know only the last ordered roster, and drop a keeper as soon as they see a later one. The voters are another list.

**Fix.** A keeper's status names the keepers that are leaving and still count. A survey asks those too, and `Client.At` can then reach them, though no other call goes there and their receipts are not taken. `assay vouch` surveys first, so it also finds a keeper that an old network file lacks, and compares the leaving keeper's disk with the others.

**Test.** `TestAKeeperThatIsLeavingIsShownAndCanBeVouchedFor`.

**Cost.** Two fields in the API. `assay status` takes 3 s longer while a leaving keeper hangs.
