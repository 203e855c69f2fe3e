package signing

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/protocol/spec"
)

// Layer is the app's own values of a Build's Varying variables, or an override of some. Names are replaced by
// numbers, so a signature says which overrides can meet on one cluster, and names no cluster or label.
type Layer struct {
	_ struct{} `cbor:",toarray"`
	// It applies to a cluster that meets every condition.
	When []Condition
	// Sets has the index of a value in Varying, by its variable's place in the order of their names.
	Sets map[int]int
}

// Condition holds for a cluster whose name (Key 0), or one of whose labels, has one of some values.
type Condition struct {
	_      struct{} `cbor:",toarray"`
	Key    int
	Values []int
}

// numbering gives each new name the next number.
type numbering map[string]int

func (n numbering) of(name string) int {
	if _, known := n[name]; !known {
		n[name] = len(n)
	}
	return n[name]
}

// layersOf is nil if there is nothing to mix.
func (b Build) layersOf(app spec.App) []Layer {
	if len(b.Varying) < 2 {
		return nil
	}
	overrides := slices.DeleteFunc(slices.Clone(app.Overrides), func(o spec.Override) bool { return len(o.Env) == 0 })
	// Clusters that the same overrides name share a number, so a long list of them costs nothing.
	namedBy := map[string][]int{}
	for i, override := range overrides {
		for _, cluster := range override.Clusters {
			namedBy[cluster] = append(namedBy[cluster], i)
		}
	}
	keys, values, variables := numbering{}, numbering{}, slices.Sorted(maps.Keys(b.Varying))
	layers := []Layer{{Sets: maps.Collect(slices.All(b.choices(app.Env)))}}
	for _, override := range overrides {
		layer, named := Layer{Sets: map[int]int{}}, map[int]bool{}
		for _, cluster := range override.Clusters {
			named[values.of(fmt.Sprint(namedBy[cluster]))] = true
		}
		if len(named) > 0 {
			layer.When = []Condition{{Values: slices.Sorted(maps.Keys(named))}}
		}
		for _, key := range slices.Sorted(maps.Keys(override.Labels)) {
			layer.When = append(layer.When, Condition{Key: 1 + keys.of(key), Values: []int{values.of(override.Labels[key])}})
		}
		for variable := range override.Env {
			layer.Sets[slices.Index(variables, variable)] = b.choice(override.Env, variable)
		}
		layers = append(layers, layer)
	}
	return layers
}

// choice is the index in Varying of a variable's value, or -1.
func (b Build) choice(env map[string]string, variable string) int {
	return slices.Index(b.Varying[variable], valueOf(env, variable))
}

// choices has the choice of each Varying variable, in the order of their names.
func (b Build) choices(env map[string]string) (choices []int) {
	for _, variable := range slices.Sorted(maps.Keys(b.Varying)) {
		choices = append(choices, b.choice(env, variable))
	}
	return choices
}

// allows reports whether the signed file gives a cluster of some name and labels these values.
func (b Build) allows(env map[string]string) bool {
	wanted := b.choices(env)
	return !slices.Contains(wanted, -1) && (len(b.Layers) == 0 || b.canGive(wanted, traits{}))
}

// traits are a cluster's values, by Condition.Key.
type traits map[int]int

// meeting lists the least additions to some traits that meet the conditions.
func (t traits) meeting(conditions []Condition) (ways []traits) {
	if len(conditions) == 0 {
		return []traits{t}
	}
	for _, value := range conditions[0].Values {
		if has, set := t[conditions[0].Key]; !set || has == value {
			with := maps.Clone(t)
			with[conditions[0].Key] = value
			ways = append(ways, with.meeting(conditions[1:])...)
		}
	}
	return ways
}

func (t traits) fails(c Condition) bool {
	value, set := t[c.Key]
	return !set || !slices.Contains(c.Values, value)
}

// canGive searches for a cluster with at least some traits. More traits only make more layers apply,
// so a wrong value can be mended only by a later layer than the one that set it.
func (b Build) canGive(wanted []int, cluster traits) bool {
	var fewest []traits
	for variable, value := range wanted {
		ways, right := b.mending(variable, value, cluster)
		if !right && len(ways) == 0 {
			return false
		} else if !right && (fewest == nil || len(ways) < len(fewest)) {
			fewest = ways
		}
	}
	return fewest == nil || slices.ContainsFunc(fewest, func(way traits) bool { return b.canGive(wanted, way) })
}

// mending reports whether a cluster gets a value, and otherwise the ways to make a layer with that value apply.
func (b Build) mending(variable, value int, cluster traits) (ways []traits, right bool) {
	for _, layer := range slices.Backward(b.Layers) {
		switch set, sets := layer.Sets[variable]; {
		case !sets:
		case !slices.ContainsFunc(layer.When, cluster.fails):
			return ways, set == value
		case set == value:
			ways = append(ways, cluster.meeting(layer.When)...)
		}
	}
	return ways, false
}

// CheckLayers refuses, for a new deploy, a build that covers any mixture of its overrides' values.
func (b Build) CheckLayers() error {
	if len(b.Varying) > 1 && len(b.Layers) == 0 {
		return errors.New("its signature is from an earlier release, and covers any mixture of its overrides")
	}
	return nil
}
