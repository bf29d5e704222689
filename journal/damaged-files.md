# Damage, other versions and races in small files

The log and the archive had checksums from the start. The small files around them were trusted, and these faults followed:

- One flipped bit in `backup.json` founded a network on an earlier epoch's balances, with exit code 0.
- One flipped bit in `host.key` gave another valid key, since any 32 bytes are one.
- Two `host init` at once both printed a key, and one of the two was lost.
- A sound archive of a later layout was reported as damage, with advice to move the data folder aside.

## Which files needed a checksum

Tests flip bits in each file, and ask for an error or the same meaning.

| file | what shows damage |
| --- | --- |
| `host.key`, and other Ed25519 keys | new: the public key, on a line after the PEM block |
| `backup.json` | new: a CRC-32C over its fields and the network's ID |
| `tls.key`, `ca.key` | their certificates |
| seed shares | the roster's commitments |
| `genesis.bin` | its hash in the network file |

`network.json` has none. People edit its addresses, and a change to its keys changes the network's ID, which a keeper's
data folder, a backup and every signature refuse.

**For keys,** a file beside the key was rejected because people copy the key alone, and a PEM header because OpenSSL takes
headers for encryption. Text after the block is ignored by OpenSSL and by the first release; both were tried. The public key
was chosen over a CRC because its owner can compare it with the account, and can add the line to an older file by hand.
Older files are not rewritten: they may be mounted read-only, and a checksum made now would bless any damage so far.

**For a released manifest,** which has no checksum, the archive's files outrank it. If it names fewer epochs than there
are, the newest is used. If it names more, a file is missing, which is an error. The last seal ties the epochs to the
network file. Refusing such a mismatch was the first plan, but an interrupted backup leaves the same state.

Refusing a damaged manifest at first left no way on, since a folder without one was "not a backup". Now any one file of
a backup can be deleted, and the next run writes it again.

## A secret never replaces another

| way | why not |
| --- | --- |
| look, then rename | the race itself |
| create the file exclusively, and write into it | a crash leaves half a key under the name, and the loser can read it half-written |
| `renameat2` with `RENAME_NOREPLACE` | Linux only |
| **write a draft, then hard-link it** | chosen; it needs a file system with hard links, which FAT lacks |

The same look-then-act was in a backup's creation, in the reading of its manifest, in a restore's check for a log, and in
the founding of a data folder. Each now acts under the folder's lock. Two exports to one file shared a draft's name.

## Another version, or a flipped bit

The log's and the archive's files start with `assay/1/`, which no checksum covers. Any other number is now reported as
that version, except 3, 5 and 9, which are one bit from 1 and count as damage. So the next format must not take those
numbers. Calling every number a version would leave a keeper with one bad bit telling its operator to find a release that
does not exist.

The first release cannot be taught any of this, and would advise a wipe. So opening a data folder raises the number in
its `owner` file, which that release checks before all else, and it refuses the folder untouched.

## Waiting for a lock

A killed process holds its locks until the kernel has freed its memory. For a process that only held memory, that took
0.27 s at 1 GiB, 0.76 s at 4 GiB and 1.2 s at 8 GiB, once each on a busy machine. So a lock is tried for 10 s, which at
that rate covers a 32 GiB keeper. Waiting without end would leave a second copy, started by mistake, silent.
