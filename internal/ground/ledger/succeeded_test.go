package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAReceiptNamesASuccessUntilItsClusterKnowsOfItAgain(t *testing.T) {
	t.Parallel()
	for state, want := range map[message.State]string{message.Running: "map[" + lt.App + ":1]", message.Failed: "map[]", message.RollingOut: "map[]"} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, state, 1)
		named := func(apps ...message.AppStatus) string {
			d.Hear("a", message.Report{Epoch: 2, Apps: apps})
			receipt, _ := d.Receipt(d.Site("a"))
			return fmt.Sprint(receipt.Succeeded)
		}
		equal(t, "after the loss", named(), want)
		equal(t, "during its second rollout", named(message.AppStatus{App: lt.App, Generation: 1, State: message.RollingOut}), want)
		equal(t, "after that", named(message.AppStatus{App: lt.App, Generation: 1, State: message.Running}), "map[]")
	}
}

func TestAReceiptNamesEveryForgottenSuccess(t *testing.T) {
	t.Parallel()
	d, report := lt.New(), message.Report{}
	for i := range 40 {
		deploy := lt.Deploy(i, "a")
		deploy.App = fmt.Sprint("app-", i)
		d.SubmitAs(lt.Admin, deploy, 1, 1)
		report.Apps = append(report.Apps, message.AppStatus{App: deploy.App, Generation: 1, State: message.Running})
	}
	slices.SortFunc(report.Apps, func(a, b message.AppStatus) int { return strings.Compare(a.App, b.App) })
	d.Hear("a", report)
	d.Hear("a", message.Report{Epoch: 2})
	receipt, _ := d.Receipt(d.Site("a"))
	equal(t, "how many it names", len(receipt.Succeeded), len(report.Apps))
}
