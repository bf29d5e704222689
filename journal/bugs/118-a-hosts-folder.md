# Bug 118: what a host keeps, and its documented steps

**Decision.** A file that says something about a key is named for its network. `assay host pause` returns only when the host can be stopped. The unit and the commands use the network file that `assay host join` kept.

Model testers found six faults at f0e808ab, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A host left a trial, was started on the real network, said goodbye there, and fell from weight 1,000 to 0. | The marker `leaving` named no network. Nor did `limited`. | `leaving-NETWORK` and `limited-NETWORK` |
| A pause and a stop in the work phase paid a fee of 1,000 in place of 195. | The command did not look at the claim. | It waits for the settlement. |
| A challenge that was eight phases old paused a customer's job for two more. | The two phases counted from the process's start. | While no keeper has answered, they count from the file's date. |
| A restart under the unit took 90 s. | systemd waited for the guard, which waits for the next host. | `KillMode=process` |
| The unit did not run a joined host. | It named another network file. | It names none, and starts in `/etc/assay`. |
| `assay account` found no network where the host had joined. | It looked only in the current folder. | It then looks in `assay-host/`. |

## Options

**The marker.** The network could be in the file's text, as in `begun`. But `leave` may run as root and the host as another user, who can list the folder and not read the file. So it is in the name. An untagged marker of format 6 belongs to the network in `network.id`, and gets that tag before the file changes. At first every start tagged it. A model tester showed that a host of version 6, still running or rolled back to, then never saw that it was to leave. So the last network's `leaving` has no tag. The same tester had a bare `host join` clear only the default file's network, so that now clears all.

The rival was to stop with an error on meeting another network's marker. That would also keep a host that has left out of a refounded network, which [an earlier fix](leaving-and-resuming.md) wanted. It lost because a network file does not say whose successor it is, and the two mistakes differ: a host that stops under its unit loses pay and weight, while one that comes back only earns. Either way its owner has given it the new file.

**The pause.** A warning would have met the tester's script, but not `assay host pause && systemctl stop assay-host`. Waiving the higher fee for a paused host would let a cheat pause, see its samples, and give up the claim cheaply. We first waited only for the opening. A model tester then stopped a host that still owed its votes, which cost 16 to 20% of the pay. Waiting for the settlement costs at most one epoch, and earns that epoch's pay. A lease is given by the market, which cannot stop the host, so the page says when to stop.

**The old challenge.** Ignoring an old file was one line, but a file of 1.9 phases would still pause the job for two. Counting from its date for good would cost the whole epoch on a machine that boots with a wrong date. So the date counts only until a keeper confirms the challenge (`TestAWrongDateCostsNoWorkOnAChallengeThatStillStands`).

**The guard.** It could resume once on SIGTERM and end. Then a pause that lands late, or a resume that fails once, would leave the job paused, which is what the guard exists to prevent. The price of `KillMode=process` is that a runner which ignores the end of its input outlives a killed host, as it does without systemd. systemd was not run: the test sends the signals that its manual describes.
