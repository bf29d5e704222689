# Bug 43b: a relay could hold an export for ever, or cut it short with no error

> **Later:** An export now [resumes where it was cut](76-exports-resume.md).

**Found by** a model's independent test of clients and relays.

**How it showed.** Beside an honest relay, 6, 4 and 10 of 12 runs of `assay export` still waited after 85 s. A relay that ended the
stream after three items had them saved as the export, with exit code 0.

**Cause.** A stream had no time limit as long as its server answered probes, its clean end meant success, and its refusal was final. All
three are right for a keeper, and exports through relays shared that code.

**Fix.** `client/relay_export.go`. An export is whole only with a last checkpoint that fits the entries and facts before it. A relay has
40 s, which each 8 KiB that it sends refills by a second; time in the reader is not counted. Its final refusal sends the client to every
other relay, and its wish for a pause is bounded.

| option | why not |
| --- | --- |
| a limit between messages | One small message every 30 s would hold an export for days. |
| counting bytes on the connection, for the sake of slow links | A relay can pad its answers to probes. The limit doubles three times instead. |
| leaving for a faster relay, as other calls do | A keeper may take many seconds to begin, and each move starts the stream again. |

**The same mistake elsewhere.** Going on from another server skipped as many messages as had come, and so joined a liar's beginning to a
true end. The client now compares their hashes, and `assay export` starts again if they differ.

**What stays a limit.** `curl` or a browser at a relay gets the relay's word. No change of ours can help such a client: its TLS ends at
the relay, and it checks no keeper's signature, so the relay can send it any bytes that a keeper could. It must call a keeper, or check a
proof. The content of an export is unsigned too. A relay can alter it, or pad it without end; the audit shows the first, and the second
shows as a file that keeps growing. A keeper's signature of an export's hash would close both, and needs a new call.

**Tests.** `TestAnExportArrivesWholeBesideARelayThatCutsOrRefusesIt` in `internal/relay`. `TestARelayCannotHoldAnExport` and
`TestASlowReaderOfAnExportCostsItsRelayNothing` in `client` run in virtual time.

**Cost.** The client encodes and hashes each message once more. An export through relays fails on a link under 8 KiB/s, or if keepers make
it wait over 320 s.
