# Hosts on Windows, and a host as a service

A model that tried Assay as a new market found that many machines are neither Linux nor tended. The program did not compile for Windows, and a host that starts with its machine took five commands.

## What stood in the way

The compiler named 15 lines, in hooks and runners. Those were the least of it.

| fault | how it showed | mend |
| --- | --- | --- |
| A draft is renamed while it is open, and Go opens files so that Windows forbids that. So no file could be saved. | by reading | `disk` opens files with `FILE_SHARE_DELETE`. A rename waits up to 2 s for another reader, such as a virus scanner. |
| A folder that is open for reading cannot be synced. | by reading | It is opened with the least right that allows a flush. |
| A key had its folder's rights, and the check of its mode was skipped. | by reading | Files and folders are made with their own list of rights, and a key that all users can read is refused. |
| A runner was started through `/bin/sh` if that existed. On Windows any user can make `C:\bin\sh.exe`. | by reading | It is never used there. |
| A missing drive was its own missing parent, for ever. | by reading | `disk.OS` stops at the top. |
| Wine 8 lacks the call by which `os.Root` removes a file. The key's draft stayed, as a second name of the secret. | `ls`, after the first `host init`, which had reported success | Files are removed by path. |
| Go's clock ticks every 16 ms. `assay puzzle check` timed units at 0.000 ms, promised a score of 2^63 and advised six times the right cost. No runner was ever faster than its module. | by hand | `stopwatch` reads the performance counter where the least of several short times is taken. The advice is now 212,992, against 196,608 on Linux. |

**A wrong guess.** I had seen two tests fail for the clock, and meant to leave that as a sentence in the manual, since samples only ran more slowly. Trying each allowed command by hand showed the wrong advice. The host's own timings of a runner's requests still use Go's clock: they bear a zero, and requests grow past a tick.

wazero's compiler and our interpreter's assembly needed nothing.

## Choices

| question | options |
| --- | --- |
| Which roles run? | A second program for hosts would be smaller, but is one more thing to release. A list of forbidden commands would let each new one through untried. **So a list names those that run.** A keeper's promises rest on power cuts that were played only on Linux. macOS refuses nothing, as before. |
| How is a hook killed with its children? | `taskkill /T` misses a child whose parent has ended. A job object that a running process joins misses early children. **So the process starts suspended, joins, and is resumed.** The job does not end with its handle, since a hook may start the customer's job. |
| How do guards see each other? | Windows locks no folder, and does not say who holds a lock. To try an exclusive lock would meet one's own. **So each guard locks the byte at its process's ID,** and tries a shared lock on the rest. |
| Where does the service run? | In place, it would run as root after `sudo`, or from a folder that the unit hides. A user's own unit needs lingering. **So `--service` installs the shipped unit, in its usual folder.** Flags go in a drop-in. A program or unit that differs is left alone, since a keeper may run that program. |
| Zip for Windows? | Windows 10 has `tar`, and zip would be another tool for the release. |

## The test under Wine

Go needs `ProcessPrng`, and Debian's Wine 8.0 lacks its library. The test links one with no code, which forwards that name to `advapi32`.

Its keeper's clock moves only when the host has acted, so load cannot cost the host an epoch. The test takes 17 to 22 s. It passed 20 times of 20 on a busy machine, and 12 of 12, in 61 to 67 s, with three copies and 14 busy loops on two cores.

By hand, on the real clock and a busy machine, a host under Wine and one on Linux each had a core for five epochs of a module. The first scored 93 to 97% of the second, and both did all their slots.

**Not shown.** Wine is not Windows: it has no power cuts, virus scanners or Task Scheduler, and maps rights to modes. Of the other tests, many fail under it only because `t.TempDir` cannot be removed, and one mixes virtual time with the performance counter. Nothing has run on macOS. No running systemd has started the service.
