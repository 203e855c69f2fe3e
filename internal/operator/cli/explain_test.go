package cli

import (
	"fmt"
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

func TestExplainCountsTheManyRelaysThatAreOffItsRoute(t *testing.T) {
	journey := api.Journey{Status: api.Status{App: "nav", Cluster: "mars"}, Outcome: api.Outcome{State: api.StatePending}}
	journey.Forecast.Route = []api.Hop{{From: "r17", To: "mars"}}
	for i := range 200 {
		journey.Places = append(journey.Places, api.Place{Name: fmt.Sprint("r", i), Held: 1})
	}
	var said strings.Builder
	printJourney(&said, journey)
	if text := said.String(); strings.Count(text, "holds") != 1 || !strings.Contains(text, "  r17 ") || !strings.Contains(text, "199 sites") {
		t.Error(text)
	}
}
