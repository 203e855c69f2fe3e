package upgrade

import (
	"fmt"
	"strings"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const longestNote = 240

// Progress is how far a relay or the ground has come with its program. The rules for
// its generations are any app's. It adds only how the site's nodes are judged.
type Progress struct{ cluster.Solo }

// Member is one of a site's nodes, or why it cannot be asked.
type Member struct {
	Name   string
	Status Status
	Err    error
}

// Want is the program to run. It is false until a generation has begun, and while
// a newer one may have begun and been forgotten: going by it would be going back.
func (p *Progress) Want() (Want, bool) {
	return WantOf(p.Target(), p.Status.Generation), p.Status.Generation >= max(1, p.Floor)
}

// WantOf is the program of a version, or the installed one for nil.
func WantOf(version *order.Version, generation uint64) Want {
	if version == nil || version.Spec.Runtime != spec.Self {
		return Want{Generation: generation}
	}
	return Want{Release: version.Release, Generation: generation, Spec: version.Spec}
}

// AtRest reports whether every member runs what it should, and nothing waits.
func (p *Progress) AtRest() bool {
	return p.Status.State.Settled() && p.Status.Healthy == p.Status.Replicas && len(p.Waiting) == 0
}

// Intents lists those whose releases may yet run, the newest last.
func (p *Progress) Intents() []message.Intent {
	return append([]message.Intent{p.Good, p.Current}, p.Waiting...)
}

// Step begins the newest generation that can begin, and judges the current one
// by the site's members. now is in Unix seconds.
func (p *Progress) Step(now int64, has func(digest.Sum) bool, members []Member) {
	p.judge(members)
	p.Advance(now, has)
	p.judge(members)
}

func (p *Progress) judge(members []Member) {
	want, _ := p.Want()
	if want.Generation == 0 {
		return
	}
	s, rolling, lagging := &p.Status, p.Status.State == message.RollingOut, ""
	s.Release, s.Healthy, s.Replicas, s.Stuck = want.Release.Short(), 0, len(members), false
	for _, m := range members {
		switch failure := m.Status.Failure; {
		case m.Err != nil:
			lagging, s.Stuck = m.Err.Error(), rolling
		case m.Status.Settled && m.Status.Release == want.Release:
			s.Healthy++
		case rolling && failure.bars(want.Release, want.Generation):
			p.Finish(failure.note(m.Name))
			p.judge(members)
			return
		case lagging == "":
			lagging = m.Name + " has not yet proved the new program"
		}
	}
	if rolling && lagging == "" {
		p.Finish("")
	} else if rolling {
		s.Note = lagging
	}
}

// note is short, since a relay repeats it in every inventory.
func (f *Failure) note(member string) string {
	note := fmt.Sprintf("%s went back: %s", member, f.Problem)
	if output := strings.TrimSpace(string(f.Output)); output != "" {
		note += "; it last printed: " + output[strings.LastIndexByte(output, '\n')+1:]
	}
	return strings.ToValidUTF8(note[:min(len(note), longestNote)], "")
}

// Report tells of the progress. held lists the releases that are whole and kept.
func (p *Progress) Report(held []digest.Sum) (report message.Report) {
	if p.Status.Generation > 0 || len(p.Status.Waiting) > 0 {
		report.Apps = []message.AppStatus{p.Status}
	}
	for _, release := range held {
		report.Held = append(report.Held, release.Short())
	}
	return report
}
