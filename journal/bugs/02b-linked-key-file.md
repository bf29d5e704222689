# Bug 2b: a linked or mounted key file kept the old key

**Found by** a model's independent test of faults that users of similar systems have reported.

**How it showed.** With `operator.key` a symbolic link into a safe place, `assay keys replace` exited with 0, turned the link into a
plain file, and left the void key in the safe place. With the file mounted by itself, as in a container, the key was replaced on the
record, the rename failed with "device or resource busy", and the only key in force was in the container's throw-away folder.

**Cause.** The command renamed over the path as given, and learnt whether it could only after the order. Every other file that is
replaced (`network.json`, `ca.key`, `ca.pem`) lost its link in the same way.

**Fix.** `disk.Replace` follows links, for all of them, and the next key is kept beside the link's target. Before the order the command
writes the present key over itself. That is the very operation that it needs later, so a file that cannot be replaced is refused while
nothing has changed.

**What lost.** Writing a mounted file in place would pass the finder's case. But between the order and that write the only copy would
be in a folder that goes with the container, and the write itself can tear. `rename(path, path)` is no probe: Linux returns success
for one file under both names.

**The same kind, found by reading.** `replace-authority --ca-key operator.key`, one slip of a flag, wrote the new authority over the
operator's key. It now refuses a file that holds a signing key or a seed share. A missing or damaged file is still replaced, since
that is what the command is for.

**Tests.** `TestReplacementsChangeTheFilesThatLinksName`, `TestANewAuthorityIsWrittenOverNoOtherSecret` and, tagged `external`,
`TestAKeyFileThatIsMountedByItselfIsRefusedBeforeTheOrder`, all in `cmd/assay`. Each fails at 12f23fd.

**Cost.** A link whose target is missing or in a read-only folder is now an error, where the link used to be overwritten.
