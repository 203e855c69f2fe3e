package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Level is a site's.
func (f *Fleet) Level(site string) level.Level { return f.levels[site] }

// Served is the level by which a site is sent its work. After a restore of an old backup, or once every program was replaced
// by hand, its Level can be lower. No program older than the previous release runs its apps even then.
func (f *Fleet) Served(site string) level.Level { return max(f.levels[site], level.Previous) }

// CheckLevels refuses a deploy that one of its sites would misread, by skipping
// a field that it does not know, and a removal that may take one below its level.
func (l *Ledger) CheckLevels(submission api.Submission, sites []string) *api.Error {
	if submission.Action == api.Remove && submission.App == spec.SelfApp {
		if at := slices.IndexFunc(sites, l.LostRaise); at >= 0 {
			return api.Errorf(api.Conflict, "%s cannot go back: its level was raised, and the ground has lost that; run `lodestar levels raise --all`", sites[at])
		}
	}
	if submission.Action != api.Deploy {
		return nil
	}
	var needed level.Level
	var field string
	for i, name := range sites {
		if site, _ := l.fleet.Cluster(name); i == 0 || len(submission.Spec.Overrides) > 0 {
			needed, field = submission.Spec.For(name, site.Labels).Level()
		}
		if submission.App == spec.SelfApp && needed > level.Second {
			return api.Errorf(api.Invalid, "%s cannot be used in an upgrade, which every version must be able to read", field)
		}
		if has := l.fleet.Level(name); needed > l.fleet.Served(name) {
			return api.Errorf(api.Conflict, "%s needs level %v, and %s has level %v; upgrade it, and run `lodestar levels raise %s`", field, needed, name, has, name)
		}
	}
	return nil
}

// LostRaise reports whether a cluster has said that it has a higher level than a restored ledger gives it.
func (l *Ledger) LostRaise(name string) bool {
	site := l.sites[name]
	return site != nil && site.Report.Raised > l.fleet.Level(name)
}

// ChangingProgram reports whether a site may yet change its program, so that its
// last report says nothing of the level that it will have.
func (l *Ledger) ChangingProgram(site string) bool {
	pair := l.Pair(site, spec.SelfApp)
	return pair != nil && pair.Open(pair.Newest())
}

// raiseLevels notes which upgrade brought each site the level that it is raised to.
func (u *update) raiseLevels(next message.Charter) *api.Error {
	raised := slices.DeleteFunc(slices.Clone(next.Members), func(m message.Member) bool {
		return u.Pair(m.Name, spec.SelfApp) == nil || m.Level <= u.fleet.Level(m.Name)
	})
	if at := slices.IndexFunc(raised, func(m message.Member) bool { return u.ChangingProgram(m.Name) }); at >= 0 {
		return api.Errorf(api.Conflict, "%s was sent a generation of %s meanwhile; raise its level once that has settled", raised[at].Name, spec.SelfApp)
	}
	for _, member := range raised {
		pair := u.Pair(member.Name, spec.SelfApp)
		for step := range u.past(pair) {
			if step.Outcome.State == message.Removed || step.Outcome.State == message.Running && !step.LastGood {
				pair.site.RaisedUnder = step.Origin
				break
			}
		}
		u.saveSite(pair.site)
	}
	for _, member := range next.Members {
		if site := u.sites[member.Name]; site != nil && member.Level > u.fleet.Served(member.Name) {
			u.noteLostUpgrade(site)
		}
	}
	return nil
}

// noteLostUpgrade is for a site that is raised under a program which only its report tells of.
func (u *update) noteLostUpgrade(site *Site) {
	status, pair := statusOf(site.Report, spec.SelfApp), site.pairs[spec.SelfApp]
	if lost := pair == nil || u.Missed(pair) >= status.Generation; lost && status.Release != 0 {
		site.RaisedUnder = status.Generation
		u.saveSite(site)
	}
}

// checkRetreat keeps a site from going back to a program that is below its
// level, and so could read neither its own records nor its next intent.
func (l *Ledger) checkRetreat(pair *Pair, step Step) *api.Error {
	if pair.App == spec.SelfApp && step.Removes() && pair.site.Report.OldPackage {
		return api.Errorf(api.Conflict, "%s cannot go back to its installed program, which is too old; install a newer package there, or use `lodestar rollback %s`", pair.Cluster, spec.SelfApp)
	}
	since := pair.site.RaisedUnder
	if pair.App != spec.SelfApp || since == 0 || step.LastGood || step.Origin >= since {
		return nil
	}
	return api.Errorf(api.Conflict, "%s was raised to level %v under generation %d of %s, and cannot go back to an earlier program or the installed one; deploy another upgrade",
		pair.Cluster, l.fleet.Level(pair.Cluster), since, spec.SelfApp)
}
