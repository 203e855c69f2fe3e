package cli

import (
	"strings"
	"testing"

	"lodestar/api"
)

func TestApplyPrintsOnlyTheWarningsThatItDoesNotMendItself(t *testing.T) {
	on := []api.Target{{Name: "a"}}
	results := []applied{
		{App: "db", Action: actionRemoved, Warnings: api.Warnings{{Kind: api.WarnNeeded, App: "web", Clusters: []string{"a", "b"}, Message: "web needs db"}}},
		{App: "web", Action: actionRemoved, Clusters: on},
		{App: "queue", Action: actionSaved, Clusters: on},
		{App: "worker", Action: actionSaved, Warnings: api.Warnings{{Kind: api.WarnBlocked, App: "queue", Clusters: []string{"a"}, Message: "it needs queue"}}},
		{App: "maps", Action: actionUnchanged, Warnings: api.Warnings{{Kind: api.WarnOverride, Message: "canray matches nothing"}}},
	}
	var out strings.Builder
	a := applier{term: new(terminal), dryRun: true}
	a.dropMended(results, nil)
	a.print(&out, results)
	if said := out.String(); strings.Count(said, "Warning") != 2 || !strings.Contains(said, "Warning: on b, web needs db.") || !strings.Contains(said, "Warning: canray") {
		t.Error(said)
	}
}
