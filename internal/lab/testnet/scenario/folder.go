package scenario

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

const weightsCopy = "weights.csv"

// Folder is the path of a run's folder, which all its processes start from.
type Folder string

// Join returns the path of something inside the folder.
func (f Folder) Join(names ...string) string {
	return filepath.Join(string(f), filepath.Join(names...))
}

// Scenario returns the path of the scenario that the run plays.
func (f Folder) Scenario() string { return f.Join("scenario.toml") }

// History returns the folder in which clients record what they sent and got.
func (f Folder) History() string { return f.Join("history") }

// Logs returns the folder that holds each process's standard error.
func (f Folder) Logs() string { return f.Join("logs") }

// Export returns the path of a settled epoch's export.
func (f Folder) Export(epoch uint64) string { return f.Join("exports", fmt.Sprintf("epoch-%d", epoch)) }

// Save writes the scenario into the folder, with a copy of any weights file and
// modules, so that the folder can be moved to another machine.
func (f Folder) Save(s *Scenario) error {
	saved := *s
	if err := f.saveModules(&saved); err != nil {
		return err
	}
	if s.rows != nil {
		saved.Hosts.WeightsFile = weightsCopy
		records := [][]string{{"name", "weight"}}
		for _, row := range s.rows {
			records = append(records, []string{row.Name, strconv.FormatUint(row.Weight, 10)})
		}
		var table bytes.Buffer
		if err := csv.NewWriter(&table).WriteAll(records); err != nil {
			return err
		}
		if err := os.WriteFile(f.Join(weightsCopy), table.Bytes(), 0o644); err != nil {
			return err
		}
	}
	text, err := saved.Format()
	if err != nil {
		return err
	}
	return os.WriteFile(f.Scenario(), text, 0o644)
}
