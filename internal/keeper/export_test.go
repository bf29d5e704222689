package keeper

import (
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/keeper/posts"
)

func (k *Keeper) Intake() *posts.Intake { return k.intake }

func (k *Keeper) Shares() *members.Shares { return k.shares }

// Archived returns the last epoch in the archive.
func (k *Keeper) Archived() uint64 { return k.core.Archived() }
