# Planted bugs that survive a rename

63 bugs are planted in the real source, one at a time, to show that the fault tests catch them: 33 for the simulation, 23 for the
promise checkers and 7 for the independent judge. Each named a file and quoted its text.

That broke twice within an hour. Regrouping the folders left 3 of the judge's 7 patches without their file, and nothing
said so, because no test applied them. Splitting the keeper then took the files of 9 of the checkers' edits. Only the long steps
of CI would have shown it.

## Options

| option | survives | cost |
| --- | --- | --- |
| path and text, as before | nothing | none in the product |
| a switch in the product for each bug | everything | 63 branches in shipped code, each of which waives a promise. Not built. |
| faults at the interfaces | everything | It can fake a disk that does not sync, but most bugs are one condition inside the rules or the log. Not built. |
| a comment on the line, and "drop it" or "force it" | moves and renames | It expresses only 24 of the 63. |
| **a comment on the line, and a pattern with wildcards** | moves and renames | a short comment on each line that a bug changes or refers to, and 265 lines of tooling |

The last is `gofmt -r` held to one line. `// guard: cold-quorum` finds the line in any file, and `$a + 1` → `$a` finds the code
by its shape. A bug that needs a name from elsewhere takes it from a parameter's position or from another marked line. The longer
parts are ordinary Go in `internal/lab/buildtest/inject`, where the compiler sees them.

A change of shape, such as a condition that is turned round, still needs the bug to be fitted. `go test ./...` applies every bug
without compiling it, in about 3 s, so a lost comment or a missing shape shows at once. A bug that fits but has become harmless
shows only when it is played, as before.

## Checks

- A program renamed every unexported identifier, 28,138 occurrences, and all 151 files of the packages that hold guards. All 63 bugs
  still applied and compiled. Exported names, such as `View.Opened`, are still quoted.
- The keeper's split landed while this was written. Two bugs had leant on a field or method of the old `Keeper`, and now take the
  keeper's ID and network from the core's configuration.
- Every bug was played again and caught: the simulation's 33 within 520 schedules, and the checkers' 23 with the same words as before.

The judge's seven, each played once:

| bug | plan | violations |
| --- | --- | --- |
| `wrong-sums` | `calm` | cover: 556, pay: 32, weight: 13 |
| `wrong-ruling` | `calm` | secret: 114, P10: 98, P8: 63 |
| `leaks-outputs` | `calm` | secret: 33 |
| `unsynced-proofs` | `peaks` | proof: 589, live: 1 |
| `stale-reads` | `peaks` | quorum: 426, fresh: 414, P4: 409, P6: 9, secret: 3 |
| `trusts-old-disk` | `disks` | fresh: 4,048, quorum: 771, P5: 453, P2: 304, proof: 142, once: 43 |
| `no-fsync` | `peaks` | fresh: 6,698, P6: 1,646, P5: 275, once: 237, P2: 216, P1: 143, P4: 2 |
