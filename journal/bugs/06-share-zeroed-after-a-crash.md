# A crash while a share was saved later zeroed that share

**Found by** a model's independent test of power cuts, which crashed keepers between two system calls of a change of keepers.

**How it showed.** The keeper came back, looked well, and signed from memory. At its next restart, however much later, it said `no seed share` for good. Two such keepers of three stopped the record in `sealed`.

**Cause.** A secret is written to a hidden draft and then given its name by a hard link. A crash before the draft is unlinked leaves two names for one file. `Retire` took every draft for an obsolete secret, and overwrote it with zeros, and with it the share in force. The handover could go the same way. And only a missing share was made again from the handover, never a damaged one.

**Fix.** `destroy` only unlinks a name that leads to a kept file. It looks after its rename, so a draft that is being linked at that moment is either seen as kept or can no longer be linked. A share that cannot be read is made again from the handover, and a handover that gives no share is fetched again from another keeper. A damaged file is destroyed only once its replacement is in hand. So keepers that an earlier release left with a zeroed share mend themselves at their next start.

**Tests.** `TestRetireSparesAKeptFileOfWhichACrashLeftASecondName` and `TestAZeroedShareIsMadeAgain`. The first finds zeros without the fix, and the second never sees the keepers hold their shares.

**Set aside.** Sparing all drafts of the present generation is shorter, but a draft of a failed try at that generation holds a secret that should go.

**Cost.** None. A network made with `init --deal` has no handover for its first roster, so a damaged first share there still stops that keeper's start, and it must be replaced.
