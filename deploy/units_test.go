package deploy

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestUnitsRestartAfterAnyUnaskedExit(t *testing.T) {
	for _, node := range []string{"keeper", "relay", "checker", "host", "auditor"} {
		unit := string(get(os.ReadFile("systemd/assay-" + node + ".service")))
		for _, setting := range []string{"Restart=always", "StartLimitIntervalSec=0"} {
			if !strings.Contains(unit, "\n"+setting+"\n") {
				t.Errorf("the %s's unit lacks %s", node, setting)
			}
		}
		if strings.Contains(unit, "RestartPreventExitStatus") {
			t.Errorf("the %s's unit stays down after some exits", node)
		}
	}
}

func TestTheKeepersUnitBacksUpToAFolderThatItMayWrite(t *testing.T) {
	unit := readText("systemd/assay-keeper.service")
	folders := names(`\nExecStart=.* --backup (\S+)`, unit)
	mayWrite := func(parent string) bool { return strings.HasPrefix(folders[0], parent+"/") }
	if len(folders) != 1 || !slices.ContainsFunc(names(`\nReadWritePaths=(\S+)`, unit), mayWrite) {
		t.Errorf("it backs up to %v", folders)
	}
}

func TestTheHostsUnitRunsAJoinedHostAndWaitsForNoGuard(t *testing.T) {
	unit := readText("systemd/assay-host.service")
	if command := names(`\nExecStart=(.*)`, unit)[0]; strings.Contains(command, "--network") {
		t.Errorf("%s passes over the network file that `assay host join` has kept", command)
	}
	if !strings.Contains(unit, "\nKillMode=process\n") {
		t.Error("a restart waits for the process that resumes a customer's job, and then kills it")
	}
}
