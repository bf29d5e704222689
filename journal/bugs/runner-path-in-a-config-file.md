# A runner's path in a config file started from the working folder

**Found by** the work of writing a test for each open bug, as far as the history shows.

**How it showed.** `runner = "./runner"` was not found when the host was started from another folder, although the manual says that relative paths start from the file's.

**Cause.** Only settings that are a file or a folder were resolved, and this one is a command.

**Fix.** A command's program is resolved too, if it has a slash. Its arguments are not. The folder may have a space, at which the command would be split, so `\ ` now keeps one.

**Test.** `TestARunnersPathInAConfigFileStartsFromItsFolder`.

**Cost.** A file that relied on the working folder needs its path changed.
