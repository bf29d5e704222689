package service

import "io/fs"

// rightsBesideRoot gives all, so that the command goes on to say that there is no systemd.
func rightsBesideRoot(fs.FileInfo) Use { return Read | Run }
