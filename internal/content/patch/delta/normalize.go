package delta

import (
	"slices"

	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
)

// A fix is a byte of a target that restoring it gets wrong, as it may in a file that no linker wrote.
type fix struct {
	at    int
	value byte
}

// mostFixes bounds those of a unit. version.First has none.
func (u Unit) mostFixes() int {
	if u.Version < version.Second {
		return 0
	}
	return min((len(u.Data)-u.targetAt())/16, 1<<20)
}

// normalize normalizes every executable in u, unless there is no target among them or they need too many fixes.
func normalize(u Unit) (fixes []fix, ok bool) {
	var executables []match.Range
	for at, file := range u.files(u.targetAt(), u.Targets) {
		if u.reader().Is(file) {
			executables = append(executables, match.Range{Start: at, End: at + len(file)})
		}
	}
	each, most := make([][]fix, len(executables)), u.mostFixes()
	offheap.Each(len(executables), func(i int) { each[i] = u.findFixes(executables[i], most+1) })
	fixes = slices.Concat(each...)
	if len(executables) == 0 || len(fixes) > most {
		return nil, false
	}
	u.eachFile(0, slices.Concat(u.Sources, u.Targets), u.reader().Normalize)
	return fixes, true
}

func (u Unit) findFixes(r match.Range, most int) (fixes []fix) {
	const step = 1 << 20
	arena := u.arena()
	defer arena.Free()
	file := u.Data[r.Start:r.End]
	trial := offheap.Clone(arena, file)
	u.reader().Normalize(trial)
	u.reader().Restore(trial)
	walks := [2]offheap.Walk{offheap.NewWalk(u.Disk, file), offheap.NewWalk(u.Disk, trial)}
	for at := 0; at < len(file) && len(fixes) < most; {
		walks[0].At(at)
		walks[1].At(at)
		end := min(at+step, len(file))
		at += match.CommonPrefix(file[at:end], trial[at:])
		if at < end {
			fixes, at = append(fixes, fix{r.Start + at, file[at]}), at+1
		}
	}
	return fixes
}

// codeFixes writes j.fixes, or reads them.
func (j *job) codeFixes(c *mix.Coder, n *mix.Numbers) error {
	if j.mostFixes == 0 || j.flags&flagExecutables == 0 {
		return nil
	}
	count := n.Uint(numberOverrides, len(j.fixes), 1, 1)
	if count > j.mostFixes {
		return errRange
	} else if c.Decoding() {
		j.fixes = make([]fix, count)
	}
	at, gap := j.targetAt, 0
	for i, f := range j.fixes {
		gap = n.Uint(numberOverrideGap, f.at-at, gap, 0)
		at += gap
		if at >= len(j.data) || c.Overrun() {
			return errRange
		}
		j.fixes[i] = fix{at, byte(c.Raw(uint64(f.value), 8))}
	}
	return nil
}
