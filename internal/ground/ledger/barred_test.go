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

func TestGoingBackLetsNoDeployIntoAFreezeThatBeganAndChangedNothing(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"rollback", "cancel"} {
		d := lt.New()
		play(t, d, "deploy 1, runs, deploy 2, a day")
		d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), Until: d.Now.Add(48 * time.Hour)}})
		late := message.AppStatus{App: lt.App, Generation: 2, State: message.RollingOut, Release: lt.Release(2).Short(), About: message.NoteUntimely}
		d.Hear("a", message.Report{Time: d.Now.Unix(), Apps: []message.AppStatus{late}})
		play(t, d, "deploy 3")
		back := order(d, command)
		back.BreakFreeze = true
		saved(t, d.Submit(back), 4)
		equal(t, command+" starts generation 2 in the freeze", newest(d, "a").BreaksFreeze && newest(d, "a").Origin == 2, false)
		fix := lt.Deploy(2, "a")
		fix.Hotfix, fix.BreakFreeze = &api.Hotfix{}, true
		saved(t, d.Submit(fix), 6)
		equal(t, "a hotfix starts its release there", newest(d, "a").BreaksFreeze, false)
	}
}
