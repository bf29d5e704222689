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
- A bound on the record by `--memory`. [One epoch's orders are bounded](99o-an-epochs-orders-passed-the-memory.md), but accounts and orders' IDs add up over epochs.
