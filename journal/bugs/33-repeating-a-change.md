# `keepers replace` could not always be repeated

**Found by** a model's independent test of the operator's tools.

**How it showed.** If the write of the network file failed, every repeat failed too, and the file kept the old keepers. And a keeper that had lost its keys, but not its network file, was put in the roster and then refused its files.

**Cause.** The command wrote the network file last, after the step that ends the invitation. `keeper init` looked at the folder's old network file only when the new files came, which is after the order.

**Fix.** The network file is written right after the order, so the invitation is used up only by the last step. A repeat after that succeeds once the new keeper answers at its address. Until then it says that the change may be made already, and does not claim success, since a dead `keeper init` looks the same whether or not it got its files. `keeper init` refuses at once a folder whose network file does not list its keys.

**Tests.** `TestAChangeThatCannotPublishItsRosterIsFinishedByARepeat`, `TestARepeatOfAFinishedReplacementSucceedsAndChangesNothing` and `TestAFolderWithANetworkFileAndOtherKeysIsRefusedAtOnce`.

**Cost.** None.
