# A host that had been stopped for a second did not hedge for nine

**Found by** a first run of `assay soak --runs 100 --parallel 3` at d1f0995a, at a load of 90 to 150 on 32 cores. 96 schedules passed. Seed 34 [ran out of files](the-soak-ran-out-of-files.md), and this page has the other three.

**How it showed.** In seed 99, hosts were starved around the seal, and a follower was cut off. Twenty honest claims were not accepted, though the hosts had cores again before the midpoint. In seed 26, 16 claims missed the seal beside a hung follower.

**Cause.** A client whose timer runs late takes its process to be short of cores, and waited nine times as long, up to 15 s, before it probed or hedged. It did so even if the process had only been stopped once.

For seed 26 that is an inference. The eleven claims that we traced came from two of the four processes, and were sent 1.3 to 3.6 s before the seal. Its hosts waited 1,500 s for 40 s of CPU.

**Fix.** The client waits in steps of 250 ms, and each step's own lateness bounds what is left. So a process that keeps time again hedges after one step.

**Test.** `TestAProcessThatWasStoppedHedgesSoonAfterItRunsAgain` saw 9 s after a stop of 1 s. With real processes and those two faults of seed 99, three runs lost 5, 4 and 3 honest claims before, and none after. In one run of each build, some claims lacked votes and were upheld by the keepers.

**Cost.** A process that is short of cores only now and then hedges sooner.

## Seed 10

All keepers were cut off for 25 s. Two of 750 hosts heard nothing until 8 s after that, and so missed a work phase of 5 s. They came back 30 s after the outage's first dials, which is a handshake's limit. The history does not say whose each dial was, so the cause is an inference too.

The rig's proxies accept a dial while they drop all packets, as a TCP forwarder would. A client repeats an unanswered dial every 3 s, but gives an accepted one 30 s. Once it has such a dial at every server, it tries nothing new. In a test such a client was served 14.5 s after an outage, and `TestAClientIsBackSoonAfterAnOutageThatDroppedItsDials` within 4 s.

[A later fix](a-forwarder-held-dials.md) mends that for long outages.
