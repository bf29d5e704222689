// Command archive-size counts the account rows that three ways of storing
// checkpoints write in a year, and the most that one read of a checkpoint takes.
// It is a model: every active host's row changes in each epoch, and some hosts
// are replaced and leave a balance behind.
package main

import (
	"fmt"
	"os"
	"text/tabwriter"
)

const (
	epochs = 17_520
	active = 4_000
	// baseEvery is a day of epochs.
	baseEvery = 48
	// fileRows is what the archive charges for opening one more record.
	fileRows = 64
)

// cost is what a way of storing takes in one epoch.
type cost struct{ written, read, files int }

// A way returns an epoch's cost. It is called for each epoch in turn.
type way func(accounts, departures int) cost

func whole() way {
	return func(accounts, _ int) cost { return cost{written: 2 * accounts, read: 2 * accounts, files: 1} }
}

// dailyBase stores both of an epoch's checkpoints as changes to one that is stored whole each day.
func dailyBase() way {
	age := baseEvery
	return func(accounts, departures int) cost {
		var c cost
		if age == baseEvery {
			age, c.written = 0, accounts
		} else {
			c.written = active + age*departures
		}
		age++
		c.written += active + departures
		c.read, c.files = accounts+2*active+age*departures, 2
		return c
	}
}

// chain stores each epoch's changes, and a whole checkpoint once they add up to one.
func chain() way {
	var replay, files int
	return func(accounts, departures int) cost {
		changes := active + departures
		c := cost{written: changes}
		replay += fileRows + changes
		files++
		if files == 1 || replay >= accounts {
			replay, files = fileRows+changes, 1
			c.written += accounts
		}
		c.read, c.files = accounts+replay, files
		return c
	}
}

func main() {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "departures an epoch\tway\trows an epoch, last month\tmost rows read\tmost files read")
	for _, departures := range []int{0, 4, 40, 400} {
		for _, w := range []struct {
			name  string
			store way
		}{{"whole", whole()}, {"daily base", dailyBase()}, {"chain", chain()}} {
			const month = epochs / 12
			var written, read, files int
			for epoch := range epochs {
				c := w.store(active+epoch*departures, departures)
				if epoch >= epochs-month {
					written += c.written
				}
				read, files = max(read, c.read), max(files, c.files)
			}
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\n", departures, w.name, written/month, read, files)
		}
	}
}
