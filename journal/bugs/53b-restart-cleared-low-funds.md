# A restart cleared the alert for a score that funds limit

**Found by** the work on [bug 53](53-alerts.md), which left it open.

**How it showed.** A host whose funds covered a claim, but less than it wanted, was restarted. `AssayHostLowFunds` cleared until its next seal.

**Cause.** Only the process knew that its last sealed score was all that it could afford. The account does not show it.

**Fix.** The marker `limited` is in the host's folder for as long as that is so. It is written in the background, and only when it changes.

**Test.** `TestARestartKeepsWhetherFundsLimitedTheScore`. It is the test of the known issue with a folder for its host, as every real one has, and also checks that the marker goes.

**Cost.** One more file, whose loss only brings the old behaviour back for an epoch.
