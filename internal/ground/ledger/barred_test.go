package ledger_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARollbackOfFilesPassesOverWhatWaitedForTheirUser(t *testing.T) {
	t.Parallel()
	for waits, want := range map[string]string{"nothing": "generation 2", "window": "last good", "hold": "generation 1"} {
		d, code := lt.New(), member("user", 1, onA)
		files := func(version int) {
			deploy := lt.Deploy(version, "a")
			deploy.Spec = spec.App{Runtime: spec.OnlyFiles}
			saved(t, d.Submit(deploy), uint64(version))
		}
		code.Submission.Spec.Uses = []string{lt.App}
		if waits == "window" {
			code.Submission.Spec.Rollout.Window = spec.Window{Cron: "0 2 1 6 *", For: spec.Duration(2 * time.Hour)}
		}
		files(1)
		saved(t, d.Submit(code.Submission), 1)
		user := message.AppStatus{App: "user", Generation: 1, State: message.Running, Release: code.Submission.Release.Short()}
		d.Hear("a", message.Report{Apps: []message.AppStatus{user, {App: lt.App, Generation: 1, State: message.Running}}})
		files(2)
		files(3)
		if waits == "hold" {
			user.Hold = "in use"
			d.Hear("a", message.Report{Apps: []message.AppStatus{user, {App: lt.App, Generation: 3, State: message.RollingOut, Release: lt.Release(3).Short()}}})
		}
		equal(t, waits, choice(d, d.Submit(order(d, "rollback"))), want)
	}
}

func TestACancellationLetsNoDeployIntoAFreezeThatReplacedAnother(t *testing.T) {
	t.Parallel()
	d := lt.New()
	edit := func(freezing api.Freezing) {
		d.Now, freezing.Targets = d.Now.Add(time.Hour), lt.On("a")
		equal(t, "the refusal", d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &freezing}).Refusal, nil)
	}
	play(t, d, "deploy 1, runs")
	edit(api.Freezing{Until: d.Now.Add(48 * time.Hour)})
	play(t, d, "deploy 2, deploy 3")
	edit(api.Freezing{Until: d.Now.Add(72 * time.Hour)})
	edit(api.Freezing{Lift: 1})
	cancel := order(d, "cancel")
	cancel.BreakFreeze = true
	saved(t, d.Submit(cancel), 4)
	equal(t, "it breaks the freeze for generation 2", newest(d, "a").BreaksFreeze, false)
}
