package client

import (
	"testing"
	"time"
)

func TestASurveyTakesNoStatusInAnotherKeepersName(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, _ := newClient(t, network, mocks, Options{})
		mocks[0].posesAs.Store(3)
		for _, r := range c.Survey(t.Context(), time.Minute).GetKeepers() {
			if isLiar := r.GetKeeper() == mocks[0].id; (r.GetStatus() == nil) != isLiar || (r.GetError() != "") != isLiar {
				t.Errorf("the report on keeper %d is %v", r.GetKeeper(), r)
			}
		}
	})
}
