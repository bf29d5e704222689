package keepertest

import "kestrelgrid.example/assay/internal/storage/disk/memdisk"

// SetDisk gives a keeper that is down another data folder, such as an old copy of its own.
func (c *Cluster) SetDisk(id uint64, d *memdisk.Disk) { c.members[id].disk = d }
