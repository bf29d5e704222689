# 143 and 148: a flooded log, PowerShell's files and a buffering proxy

**Found by** three testers of version 7, which are models. The other parts of these two bugs are [open](../../docs/known-issues.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One faulty keeper wrote 116 MiB of log lines on each other one in 20 s. | Each message that did not decode got a warning. | Each kind of warning about a keeper comes once a minute at most. | `TestMessagesThatDoNotDecodeFloodNoLog` |
| `assay owner sign` and `send` refused a draft that PowerShell 5.1 had written. | They read it as UTF-8 with no mark. | They use `textfile`. | `TestAnOwnersOrderIsReadAsPowerShellWritesIt` |
| Behind nginx, `StreamFacts` held an epoch's last facts back. | nginx buffers an answer unless it is told not to. | Every stream has `X-Accel-Buffering: no`. | `TestAStreamTellsAProxyNotToHoldItBack` |

**Cost.** Raft, which is frozen, still warns of each bad message. Our first fix had one limit for all warnings about a keeper. Its bad messages then hid that it had used up its ration, and the faulty build `junk` failed.
