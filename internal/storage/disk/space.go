package disk

// Space is a volume's size, and how much of it may still be written, in bytes.
type Space struct{ Size, Free uint64 }

func (d osFolder) Space() (Space, error) {
	folder, err := Pin(string(d))
	if err != nil {
		return Space{}, err
	}
	defer folder.Close()
	return folder.Space()
}

// Space implements [FS].
func (p Pinned) Space() (Space, error) {
	folder, err := p.root.Open(p.within)
	if err != nil {
		return Space{}, p.named(err)
	}
	defer folder.Close()
	return spaceOf(folder)
}
