# The soak ran out of open files as it started

**Found by** a first run of `assay soak --runs 100` at 7eba269, with 8 schedules at a time, a limit of 20,000 open files and a load of about 50 on 32 cores. 98 of 100 schedules passed, with 853 faults in all, and 99 kept every promise. Seed 4 failed in this way, and seed 29 [in another](a-starved-keeper-held-claims.md). It was never released.

**How it showed.** In its first second, seed 4 ended with "accept4: too many open files" in the soak's own process.

**Cause.** The soak's proxies hold both ends of every host's connection, and it allowed 2,500 files a schedule. But each host now dials every keeper as it starts. Played alone, seed 4 took 7,301 files in its first three seconds, against 1,909 at 12f23fd, and then about 2,000. Eight schedules started at once.

**Fix.** A schedule reserves two files for each host and keeper before it starts, and keeps three for each host once a work phase has passed. No schedule, timing or bar has changed. Seeds 1 to 8 then took at most 9,944 files.

**Tests.** `TestSchedulesStartOnlyWhenTheirConnectionsFit` counts over 40,000 files without the reservation. `TestSchedulesThatLackFilesPlayOneByOne` covers a limit that no schedule fits.

**Cost.** Under a limit of 20,000 files, the first schedules play five at a time and not eight. So a soak takes longer, and loads the machine less.

## Later: an outage takes more than the start

Seed 34 of a soak at d1f0995a ended in the same way, as it started beside seed 32. That one cuts off all seven keepers, so each host tries them all, while the proxies still hold the connections that it has closed. Played again on busy cores, it took 10,312 files, and had kept 3,190.

A schedule now keeps its reservation to the end, with two more connections for each host. `TestSchedulesStartOnlyWhenTheirConnectionsFit` has an outage too, and counted 30,708 files before. Under a limit of 20,000, two or three schedules play at a time.
