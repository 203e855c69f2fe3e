package cli

import (
	"strings"
	"testing"

	"lodestar/api"
)

func TestExplainMakesUpNoGenerationForAnAppThatTheGroundHasLost(t *testing.T) {
	var said strings.Builder
	printJourney(&said, api.Journey{Status: api.Status{App: "nav", Cluster: "mars"}, Outcome: api.Outcome{State: api.StateUnknown}})
	if !strings.HasPrefix(said.String(), "nav on mars: the ground has no record of it\n") {
		t.Error(&said)
	}
}
