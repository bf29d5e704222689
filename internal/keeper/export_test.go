package keeper

import (
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/wire/bulletins"
)

func (k *Keeper) Intake() *posts.Intake { return k.intake }

func (k *Keeper) Shares() *members.Shares { return k.shares }

func (k *Keeper) ReportContradiction(c bulletins.Contradiction) { k.reportContradiction(c) }

// Archived returns the last epoch in the archive.
func (k *Keeper) Archived() uint64 { return k.core.Archived() }
