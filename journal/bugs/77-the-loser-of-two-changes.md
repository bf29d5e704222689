# The loser of two changes of keepers said that keepers were down

Two `assay keepers remove` commands were started 0.1 to 0.4 s apart, with every keeper up. The loser sometimes exited with 3, which means that no quorum answered and that a script may try again. It should exit with 2, for a refusal.

Once the winner's roster is ordered, each keeper refuses the loser's proposal, whose generation is taken. The command only counted those that dealt or confirmed, and called too few "unavailable". It compared the record's roster with its own only after both steps had succeeded, and then looked only at the roster in force, not at one that waited for its new keeper.

| option | result |
| --- | --- |
| Pass on the keepers' reason when they refuse with `CONFLICT` | Not built. A keeper that has no share yet refuses so too, and that does pass with time. |
| Read the settings after the resharing, whether or not it worked | Chosen. The record says whether the generation is taken. A change that succeeds makes no further call. |

The loser still repeats its step for 3 s first, as for an election. If the quorum is lost in mid-change, the command now also waits for that read before it reports the step's own failure.

`TestTheLoserOfTwoChangesIsRefused` loses at each step in virtual time, to a roster in force and to one that waits. All four failed before. Its control, a keeper that refuses with no other change, stays "unavailable".
