package stage

import (
	"fmt"
	"path/filepath"

	"kestrelgrid.example/assay/internal/setup/config"
)

// checkerKey is the name of the key that all of a keeper's checkers share.
const checkerKey = "test"

// CheckerName returns the name of one of a keeper's checkers, which count from 1.
func CheckerName(keeper uint64, checker int) string {
	return fmt.Sprintf("checker-%d-%d", keeper, checker)
}

// CheckerKey returns the file of the key of a keeper's checkers.
func (st *Stage) CheckerKey(keeper uint64) string {
	return filepath.Join(st.Layout.Keeper(keeper), checkerKey+".checker")
}

func (st *Stage) addCheckers() error {
	if st.Scenario.Checkers == 0 {
		return nil
	}
	for _, k := range st.Network.GetKeepers() {
		if err := st.Layout.Keys(k.GetId()).AddChecker(checkerKey, k, st.CheckerKey(k.GetId())); err != nil {
			return err
		}
	}
	return nil
}

// CheckerArgs returns the arguments that start or restart any of a keeper's checkers.
func (st *Stage) CheckerArgs(keeper uint64) []string {
	args := []string{"checker", "--key", st.CheckerKey(keeper)}
	if command := st.Scenario.KeeperRunner; len(command) > 0 {
		args = append(args, "--runner", config.JoinWords(command))
	}
	return args
}
