package spec

import "maps"

// Needs maps other apps to the least generation that must have run. A list of names in a file stands for generation 0, which is any.
type Needs map[string]uint64

// SetKeys implements yamlfile.Listable.
func (n *Needs) SetKeys(apps []string) {
	*n = Needs{}
	for _, app := range apps {
		(*n)[app] = 0
	}
}

// AtLeast has the later generation of each app, of these needs and some others.
func (n Needs) AtLeast(others Needs) Needs {
	if len(others) == 0 {
		return n
	}
	both := maps.Clone(others)
	for app, generation := range n {
		both[app] = max(both[app], generation)
	}
	return both
}
