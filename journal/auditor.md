# Audits and alerts that need no one to remember them

The README said that an audit catches a lying keeper. But proofs last 48 epochs, which is a day, and nothing ran one.
No alert watched a backup's age, or record time that had jumped.

| option | verdict |
| --- | --- |
| A timer that runs `export` and `audit` | It needs a shell script for its progress, and another exporter for its alert. A timer that never fires is silent. |
| Keepers audit themselves | They are the suspects. |
| `assay auditor`, a process with `/metrics` | Chosen. It needs no key, and Prometheus notices when it is down. |

It keeps only the hash that the last epoch ended with, which also catches a second history that passes the audit by itself.
An export that fails stays in its folder, and the alert counts such files, so a restart does not end it. It goes on with the next epoch.

Record time is compared with each keeper's own clock, and with the auditor's. The first shows a jump once any keeper's clock is right,
and the second while all are wrong alike. Prometheus's own clock would do for both, but the tests of alerts repeat one scrape for many minutes,
so that rule could not have been raised by real nodes.

The keeper's unit backs up to a folder *inside* a mount point that only root can write. So a volume that is not mounted fails, and no backup
lands on the keeper's own disk. The units have not been run under systemd.

A URL given for a path once became a local folder named `s3:`. Checking where files are opened would have been too late, since paths are
cleaned and joined before. So each flag whose help names a file or folder is checked when a command starts, and each such argument and setting.
