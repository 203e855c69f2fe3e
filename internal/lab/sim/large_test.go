package sim_test

import (
	"slices"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// Its upload outlasts depot.Grace. To deliver it takes minutes to play, so the link is too slow for that.
func TestAReleaseOf300GBIsSaved(t *testing.T) {
	t.Parallel()
	s, err := scenario.Files{
		scenario.HeaderFile:   []byte("name: large\nduration: 6h\ndrain: 1h\napps: [{name: model, size: 300GB, kind: model, replicas: 1}]"),
		scenario.FleetFile:    []byte("ground: {node: 1}\nclusters: [{name: c, node: 2, machines: 1, quota: 2000GB}]"),
		scenario.ContactsFile: []byte("a contact +0 +90000 1 2 1000\na contact +0 +90000 2 1 1000\na range +0 +90000 1 2 1\n"),
		scenario.OpsFile:      []byte(`{"at":"10s","op":"deploy","app":"model","version":1,"change":1,"clusters":["c"],"priority":"routine"}`),
		scenario.WeatherFile:  []byte("links: []"),
	}.Parse("large")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	} else if !slices.ContainsFunc(outcome.Events, func(e record.Event) bool { return e.Kind == record.Saved }) {
		t.Fatal(outcome.Report())
	}
}
