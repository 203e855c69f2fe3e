package ledger

import (
	"cmp"
	"math"

	"lodestar/api"
)

// A step has no commit for an app if an earlier release saved it, or if the two had nothing to do with each other then.

func (c couple) commitOfCode(code Step) uint64 { return c.commitAsOf(code, math.MaxUint64) }

// commitAsOf works it out from the steps of the Files up to one, if the code has no stamp for them.
func (c couple) commitAsOf(code Step, through uint64) (commit uint64) {
	if commits := code.Commits[c.files.App]; commits != nil {
		return commits[0]
	}
	c.find(c.files, func(files Step) bool {
		goes, said := files.Stamp.GoesWith(c.code.App, code.Origin)
		switch stamped, member := files.Commits[c.code.App], changedWith(files, c.code.App); {
		case files.Generation > through:
			return false
		case goes && said && len(stamped) == 1:
			commit = stamped[0]
		case member != 0 && member <= code.Origin && !code.Lacks.Has(member) && c.inOneChange(member, files):
			commit = member
		default:
			return false
		}
		return true
	})
	if commit == 0 || commit == code.Origin || len(code.Lacks) > 0 {
		return commit
	}
	// New code that was deployed alone joined the Files of its time.
	deploy, _ := c.ledger.Step(c.code.Cluster, c.code.App, code.Origin)
	files := c.find(c.files, func(s Step) bool { return s.Origin != 0 && s.Generation < through && s.Saved < deploy.Saved })
	if files.Origin == 0 || files.Commits != nil || c.files.turnedBack(files) {
		return commit
	}
	return c.commitsOfFiles(files)[0]
}

// commitsOfFiles has at least one. If the step has no stamp for the code, they follow from its group, or from the code of its time.
func (c couple) commitsOfFiles(files Step) []uint64 {
	if commits := files.Commits[c.code.App]; commits != nil {
		return commits
	}
	if member := changedWith(files, c.code.App); member != 0 {
		code, _ := c.ledger.Step(c.code.Cluster, c.code.App, member)
		return []uint64{c.commitAsOf(code, files.Generation)}
	}
	code := c.find(c.code, func(code Step) bool {
		_, later := code.Stamp.GoesWith(c.files.App, files.Generation)
		return code.Origin != 0 && code.Saved <= files.Saved && !later
	})
	current := c.commitAsOf(code, files.Generation)
	deploy, found := c.ledger.Step(c.files.Cluster, c.files.App, files.Origin)
	if !found || deploy.Generation == files.Generation {
		return []uint64{current}
	}
	commits := c.commitsOfFiles(deploy)
	if files.Ties.Excludes[c.code.App].Has(code.Origin) {
		return commits
	}
	return withLater(current, commits)
}

// inOneChange is false if either of a group's members only took an earlier one's place there.
func (c couple) inOneChange(member uint64, files Step) bool {
	code, _ := c.ledger.Generation(c.code.App, member)
	own, _ := c.ledger.Generation(c.files.App, files.Generation)
	return code.Change == own.Change
}

// changedWith is the generation of a user that was in one group with a deploy of Files, or 0.
func changedWith(files Step, user string) uint64 {
	if files.Action != api.Deploy {
		return 0
	}
	return cmp.Or(files.Ties.Suits[user], files.Ties.Group[user])
}
