# Hooks round the work

**Decision.** A second process, the guard, runs `--before-work` and `--after-work`. It keeps a job paused only while the host keeps asking.

## The problem

A host that shared its core with a customer lost half of its pay. Pausing the job mends that, but a job that stays paused is worse than any lost pay.

## Options

| option | fails when |
| --- | --- |
| The host runs both programs. | It is killed or frozen. |
| It also keeps a marker, and resumes at its next start. | Nobody restarts it, or its disk hangs. |
| The host runs them, and a shell waits for its death. | A slow pause ends after the shell has resumed. |
| **A guard runs both, one at a time.** | Both are killed, and nobody restarts the host. |

The guard costs 31 MB of resident memory. It keeps no file, and resumes at every start instead, so that program must be safe to repeat.

- A resume that hangs is killed and run again with twice the patience, since a fixed limit would never let a slow one finish.
- Work waits for the pause, as a runner may need the job's memory, but only for a twentieth of the phase.
- A host works until it sees the seal, which an outage can put off for hours. With hooks it stops after two phases' time. At first it then kept its last raise for the moved seal, where that would have lowered its pace, and so it lost 17%. It now raises as it stops.
- That raise can itself wait out a second outage, which cost 7% in virtual time. So a host with hooks also raises once for each moved seal, as soon as the usual time is over.
- A hook's errors go to an unnamed file. With a pipe, a job that the hook starts would die when the guard closed it.

## Measured

`bench/customer/measure.py` ran real keepers and hosts with a minute of work, beside `sha256sum /dev/zero`. The waits were shortened, so shares of 30 minutes are by division.

| run | pay with hooks | without | the job lost, an epoch |
| --- | --- | --- | --- |
| one host of each kind, three epochs | 100.4% | 51.5% | 60.5 s, or 3.4% |
| eight of each on an idle machine of 32 cores, three runs of one epoch | 99.8, **96.8**, 101.5% | 51, 57, 51% | at most 62.2 s, or 3.5% |

Pay is against hosts with no job. On the large machine those themselves differed by up to 17% from their mean, so it cannot show a loss of 2%. CPU time is steadier: in the first row the host with hooks got 60.13 s an epoch, checks included, and the lone one 60.15 s.

With a work phase of 4 s, through a relay, one run each:

| 0.3 s into a pause | the job ran again after |
| --- | --- |
| the host is killed; is told to stop | 15 ms; 6 ms |
| the host is frozen | 9.7 s |
| the first hook hangs | 3.7 s, at the seal |
| all keepers are frozen | 7.7 s |
| host and guard are killed | 0.8 s from the host's restart |

## The finer rules, as of version 7

The second runs when the work ends, after two phases' time in an outage, when the host dies or freezes for 10 s, and at every start. It is repeated until it exits with 0, even after the host has stopped. If the first program failed or was cut short, it is also repeated for an hour, in case the pause lands late. So it must exit with 0 if nothing is paused. A second process runs both. If that is killed with the host, the job stays paused until the host restarts. So the shipped unit stops only the host, by `KillMode=process`.
