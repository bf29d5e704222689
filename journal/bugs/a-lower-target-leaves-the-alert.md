# A lower `--max-score` leaves the alert for low funds on

**Found by** a model's independent test of the alerts, with a real Prometheus.

**How it showed.** A host's funds limited its score. It was restarted with a lower `--max-score`, as the manual advises, and the alert stayed on while the network was held.

**Cause.** The marker that keeps the alert across a restart said that the last score was limited, and not what that score was. Only the next seal removed it.

**Fix.** The marker holds that score, and counts only while the target is higher. One with no score counts for any target, as before.

**Tests.** `TestARestartWithATargetThatFundsCoveredEndsTheShortage` and `TestAMarkerWithNoScoreKeepsTheShortage`. On real processes in a hold, with a score limited to 952, the metric was 0 after a restart with a target of 500, and 1 again with 100,000.

**Cost.** The marker is written again in each epoch in which a limited score changes.
