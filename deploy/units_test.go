package deploy

import (
	"os"
	"strings"
	"testing"
)

func TestUnitsRestartAfterAnyUnaskedExit(t *testing.T) {
	for _, node := range []string{"keeper", "relay", "host"} {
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
