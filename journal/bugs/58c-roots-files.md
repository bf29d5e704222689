# Commands run as root left files that the service could not open

**Found by** reading, in a model's comparison of the product with public bug reports.

**How it showed.** With a keeper that ran as its own user, `keeper restore` as root exited with 0, and the keeper then could not start. `host leave` as root left root's files in the host's folder, and runs the whole host there if the service is down.

**Cause.** Every file is made with mode 0600, for whoever runs the command.

**Fix.** In `disk`, what root makes in another user's private folder is given to that user. That user can plant links there, so root holds the folder open, makes each file anew, and changes the owner only through the open file. Before, it wrote through such a link. A file that root replaces keeps its owner. Nothing is given away in a folder that others can write. New secrets were left out, [at first](more-of-roots-files.md).

**Tests.** The four in `cmd/assay/root_linux_test.go`, tagged `external`. All fail without the fix.

**Set aside.** Becoming the folder's user would keep `restore` from reading a backup that only root can. Refusing root would break `sudo assay host leave` beside a running host, which worked.

**Cost.** A node that runs as root opens its folder once more for each new file.
