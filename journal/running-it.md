# Containers, the dashboard and hosts' alerts

**Problem.** An operator had systemd units and alert rules, but no image and no dashboard. A host had no probe, no alert for
the two things that cost it money, and no node said which version it ran. No container engine and no Grafana were at hand.

**Testing a compose file with no engine.** A copy of its commands in a test would drift from the file. So Compose itself
resolves the file to JSON, and the test runs what it finds there and in the Containerfile as plain processes. It rewrites only
addresses and volumes' paths. [Deployment](../docs/deployment.md#containers) lists what that leaves untried.
The founding script was also run once by hand under BusyBox 1.35's shell and tools.

| choice | alternatives | why |
| --- | --- | --- |
| a BusyBox base | `scratch` | Founding needs a shell to hand each node its own keys. With one shared volume, the host and the relay could read the operator's key. |
| `assay health` as the check | `curl` in the image; `assay status` | No second TLS stack to ship. `assay status` speaks of the network, not of this container. |
| one check with two URLs | one for each role | The image is healthy in every role with no setting. |
| `assay init --deal --relay` | `assay relays add` in a second one-off service | That command needs running keepers, so the relay would wait on a second script. |

**The dashboard's test** records real nodes over two epochs, and has `promtool` evaluate every query. A result of NaN counts as
none, because a quantile of an idle histogram is a series that draws nothing.

**A burnt bond.** A host looked up an epoch's payout once, and only if it had seen that epoch end. A burn that came while it was
down or cut off, as when a thief uses its key, would have raised nothing. It now reads every settlement from the last before its start,
and tries again after a failure. A burn in an earlier epoch of a long downtime shows only in its statement; `AssayHostCutOff` covers that time.

**Low funds.** No threshold on the balance suits every market, and a sound host's free balance falls whenever it stakes. So the host
reports the fact itself: funds limited its sealed score, or cover no claim. The flag stands until the next seal, or it would flap with the phases.
