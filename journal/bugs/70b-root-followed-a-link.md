# Bug 70b: root followed a link out of a service's folder

**Found by** a model's reading. **Reproduced** in four ways, each of which made `disk.Replace` overwrite a file of root's: a link to the file, a link to a link,
a link to its folder, and root's own link to the service's link.

**Cause.** [Bug 2b](02b-linked-key-file.md) made `Replace` follow links with `filepath.EvalSymlinks`, which cannot say whose they were. It also set the draft's mode by path, after giving it away.

| option | why not |
| --- | --- |
| Replace the link itself | That is bug 2b again: the key in the safe place goes stale. |
| Act as the folder's owner, with `setfsuid` | A key that is root's alone would be rewritten as the service's. |
| `os.Root` | It refuses absolute links that stay inside, and knows nothing of root's link that leads in. |

**Fix.** `disk.Target` reads each link of the path once. As root it refuses one that another user owns, or whose folder another user owns, unless it ends within that folder.
The mode is set on the open file. A rename never follows the last name, so a link that is put there after the check is only replaced.

**Left,** until [bug 97](97k-root-wrote-through-a-swapped-folder.md): a subfolder that is swapped for a link between the check and the write.

**Tests.** `TestRootFollowsNoLinkOutOfAServicesFolder`, and its control `TestRootFollowsItsOwnLinksAndThoseWithinAServicesFolder`. Both need root.
