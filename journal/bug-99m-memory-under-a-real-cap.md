# Memory under a real cap

The testers, who are models, had only watched keepers' resident memory. We played three of their cases again, once each, with `--memory 1024MiB` under `prlimit --data=1073741824`. The kernel then refuses any private writable mapping past 1 GiB. No keeper exited.

| case | largest keeper, MiB |
| --- | --- |
| 16 idle classes, which is the most | 255 |
| one item of the feed, of the largest epoch that the case's owner could make | 288 |
| many small calls for a statement | 253 |

## What is not shown

- A container's cap, which also counts socket buffers and the file cache. No test in CI runs under any cap.
- The largest sizes together: a full class of claims, 64 keys at their bounds, full pools of connections, an export and a refill.
- A bound on the record by `--memory`. An order's row holds about 700 bytes until its epoch settles, so one key at [its bound](../docs/limits.md#sizes) takes about 280 MB, and three pass the record's part of 1 GiB. The operator's own key has no bound, and orders' IDs are kept for good.
