# A join overtook the order that was to undo it

**Found by** a model's independent test of the core.

**How it showed.** `keepers replace 3` waited for keeper 4, and the operator undid it with `keepers remove 4` over a slow link. The join was logged first. The command exited with 0, but keeper 4 was in force, and the removed keeper 3 was awaited as a newcomer. A repeat was refused.

**Cause.** A roster is ordered as a change of the one in force, and only its generation tied it to that. A join changes the roster in force and not the next generation. Only the command checked, a round trip too early.

**Fix.** A join sets the cutoff `keepers`, which voids every order with a roster that was signed before it. The command then fails and says why, and a repeat removes the keeper as it would any other.

**Set aside.** Demanding that a newcomer's ID be the highest refuses this order too, but not others that were made for the roster before.

**Test.** `TestAnUndoThatAJoinOvertakesIsVoid`, also across a checkpoint.

**Cost.** A change of the rules. A program that orders rosters must set `seen_index`.
