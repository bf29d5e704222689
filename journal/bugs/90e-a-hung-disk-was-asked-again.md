# A refill waited for a hung disk at every file

**Found by** a model tester, at 42241152.

**How it showed.** Among three keepers, no order succeeded for 40 s more with each missed epoch.

**Cause.** A keeper whose disk hangs is still live, so it was asked for each fingerprint. As a donor it also had each file to itself for 30 s.

**A first fix failed.** It remembered the hang in a refill's list of donors. Openings and proofs each start a new list, and so does the refill from the next leader. The case `k43_one_hung_disk_stops_three_keepers` still had no order for 101 s.

**Fix.** The mender itself remembers who has stalled, for five minutes or until it delivers a file. A donor has stalled once it sends no byte for 5 s, and a second is then asked at once. The case now takes 6 s.

**It came back,** in 2 of 5 runs of that case, and in none of 20 more whose logs were kept. So the cause was found by reading. A refill lists as donors those that it hears as it begins, which just after a start may be the sender alone. Every file then went to the hung disk first, and one that the third keeper lacked was awaited for good. A keeper that overtakes the donor now joins the list. The test below hung without that, and the case then passed 10 of 10 runs. Not tried: a disk that first hangs on openings which no other keeper has.

**Cost.** Among three keepers, a refill checks by replay for up to five minutes after the third was silent for 5 s.

**Tests.** `TestARefillWaitsForAHungDiskOnlyOnce`, and `TestARefillEndsBesideASenderWhoseDiskHangs`, whose limit fell from 90 s to 10 s of virtual time.
