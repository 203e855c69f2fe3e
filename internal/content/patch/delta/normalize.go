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
	if len(executables) == 0 {
		return nil, false
	}
	// All are normalized side by side, and put back from this copy in the rare case that it was in vain.
	arena := u.arena()
	defer arena.Free()
	given := offheap.Clone(arena, u.Data)
	each, most := make([][]fix, len(executables)), u.mostFixes()
	offheap.Each(len(executables)+1, func(i int) {
		if i == 0 {
			u.eachFile(0, u.Sources, u.reader().Normalize)
		} else {
			each[i-1] = u.normalizeTarget(executables[i-1], given, most+1)
		}
	})
	fixes = slices.Concat(each...)
	if len(fixes) > most {
		u.Disk.Copy(u.Data, given)
		return nil, false
	}
	return fixes, true
}

// normalizeTarget also finds the target's fixes. given is the unit's data as it was.
func (u Unit) normalizeTarget(r match.Range, given []byte, most int) (fixes []fix) {
	const step = 1 << 20
	arena := u.arena()
	defer arena.Free()
	u.reader().Normalize(u.Data[r.Start:r.End:r.End])
	file, trial := given[r.Start:r.End], offheap.Clone(arena, u.Data[r.Start:r.End])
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
