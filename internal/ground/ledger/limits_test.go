package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAClusterTakesNoAppPastItsLimitUntilOneIsPurged(t *testing.T) {
	t.Parallel()
	d := lt.New()
	named := func(submission api.Submission, app int) api.Submission {
		submission.App = fmt.Sprint("app", app)
		return submission
	}
	for app := range ledger.MaxAppsOfCluster {
		d.SubmitAs(lt.Admin, named(lt.Deploy(1, "a"), app), 0, 0)
	}
	check := func(app int, clusters ...string) *api.Error { return d.CheckLimits(named(lt.Deploy(2), app), clusters) }
	if refusal := check(-1, "b", "a"); refusal == nil || !strings.HasPrefix(refusal.Message, "a has 2000 apps") {
		t.Errorf("one more gave %v", refusal)
	}
	refused(t, d.SubmitAs(lt.Admin, named(lt.Deploy(1, "a"), -1), 0, 0), api.OverQuota, "a has 2000 apps")
	if refusal := check(7, "a", "b"); refusal != nil {
		t.Errorf("an upgrade gave %v", refusal)
	}
	purge := named(lt.Act(api.Remove, "a"), 7)
	purge.Purge = true
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: purge.App, Generation: d.Submit(purge).Number, State: message.Removed}}})
	if refusal := check(-1, "a"); refusal != nil {
		t.Errorf("after a purge, one more gave %v", refusal)
	}
}

// Only a proposer may check the limit while a replica can run release 2.0, whose rules have none.
func TestConcurrentDeploysKeepToTheLimitOfApps(t *testing.T) {
	t.Parallel()
	d := lt.New()
	deploy := func(app int) api.Submission {
		submission := lt.Deploy(1, "a")
		submission.App = fmt.Sprint("app", app)
		return submission
	}
	for app := range ledger.MaxAppsOfCluster - 1 {
		d.SubmitAs(lt.Admin, deploy(app), 0, 0)
	}
	for _, app := range []int{-1, -2} {
		if refusal := d.CheckLimits(deploy(app), []string{"a"}); refusal != nil {
			t.Fatal(refusal)
		}
	}
	saved(t, d.SubmitAs(lt.Admin, deploy(-1), 0, 0), 1)
	refused(t, d.SubmitAs(lt.Admin, deploy(-2), 0, 0), api.OverQuota, "the most for one cluster")
}
