# A lower `--max-score` leaves the alert for low funds on

**Found by** a model's independent test of the alerts, with a real Prometheus. **It is open.**

**How it showed.** A host's funds limited its score. It was restarted with a lower `--max-score`, as the manual advises, and the alert stayed on while the network was held.

**Cause.** The marker that keeps the alert across a restart says that the last score was limited, and not what the host wanted then. Only the next seal removes it.

**No fix has been tried.** The marker could hold that score, and count only while the target is higher.

**Test.** `TestKnownIssueLowerMaxScoreLeavesTheAlert`.
