package api_test

import (
	"strings"
	"testing"

	"lodestar/api"
)

func TestARestoreNeedsTheRightToReadItsBox(t *testing.T) {
	app := api.Submission{}.Spec
	app.Restore = api.Restore{From: "backup/dumps"}
	caller := api.Caller{Name: "ci", Grants: []api.Grant{{Role: api.Deployer, Apps: []string{"db"}}, {Role: api.Viewer, Apps: []string{"backup"}, Clusters: []string{"moon"}}}}
	if refusal := caller.CheckPrivilege("db", app, []string{"moon"}); refusal != nil {
		t.Error(refusal)
	}
	if refusal := caller.CheckPrivilege("db", app, []string{"moon", "mars"}); refusal == nil || !strings.Contains(refusal.Error(), "to mars, since its restore reads the outbox of backup") {
		t.Errorf("the refusal is %v", refusal)
	}
}
