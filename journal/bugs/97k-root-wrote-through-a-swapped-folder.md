# Root wrote through a folder that a service had swapped for a link

**Found by** a model's reading, and shown by a model tester on real processes.

**How it showed.** Root signed a draft in a subfolder of a service's folder, which the service kept swapping with a link. A file in root's private folder was replaced.

**Cause.** Links were checked once, and each later call resolved the path anew.

**Fix.** Root opens each folder on the way within the one before, by `os.Root`. The draft is made, given away, named and removed through that open folder. So is the promotion of a next key.

**Test.** `TestRootWritesThroughNoSwappedSubfolder`, which needs root.

**Cost, and what is left.** One more open for each folder on the way. As root, an export or a new key is now also refused through another user's link out of a folder. An empty lock file is still made by path.
