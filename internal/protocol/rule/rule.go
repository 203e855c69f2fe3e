// Package rule reads and evaluates the rules under rollout.failIf.
//
// A rule is in PromQL's syntax, and holds when Prometheus would give it any result. Only a part of
// that language is accepted: selectors, rate and increase, sum, avg, min and max, arithmetic,
// comparisons, `and` and `or`. Each machine's Meter reduces its samples to the values of the rules'
// terms, so that whoever evaluates the rest needs no history.
package rule

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Rule is one condition on an app's metrics.
type Rule struct {
	// Text is as it was written.
	Text string
	// Terms are its selectors, in order.
	Terms []*Term
	// Pools is set if it takes the instances together, so that it says nothing while any is unheard.
	Pools bool
	root  node
}

// Window is the longest time that any of the rule's terms looks back.
func (r *Rule) Window() (longest time.Duration) {
	for _, term := range r.Terms {
		longest = max(longest, term.Window)
	}
	return longest
}

// Series is one value, and its labels as a selector would list them, in order of name.
type Series struct {
	_      struct{} `cbor:",toarray"`
	Labels string
	Value  float64
}

func (s Series) String() string {
	value := strconv.FormatFloat(s.Value, 'g', 4, 64)
	if s.Labels == "" {
		return value
	}
	return value + " for {" + s.Labels + "}"
}

// Instance is the reading of each of a rule's terms on one machine.
type Instance struct {
	Machine  int
	Readings []Reading
}

// IsOf reports whether a series of a Result is one instance's own.
func (s Series) IsOf(instance Instance) bool { return strings.HasPrefix(s.Labels, instance.label()) }

func (i Instance) label() string { return `machine="` + strconv.Itoa(i.Machine) + `"` }

// Result is what a rule says of some instances.
type Result struct {
	// Breaches are the series for which it holds.
	Breaches []Series
	// Missing says why some part of it could not hold, whatever the app did.
	Missing string
}

// Evaluate takes instances that have a reading of each term.
func (r *Rule) Evaluate(instances []Instance) Result {
	e := &evaluation{instances: instances}
	return Result{Breaches: r.root.evaluate(e), Missing: e.missing()}
}

type evaluation struct {
	instances []Instance
	problems  []string
}

func (e *evaluation) missing() string {
	if len(e.problems) == 0 {
		return ""
	}
	return e.problems[0]
}

// kind is what a node gives.
type kind uint8

const (
	// scalar is one series with no labels, which pairs with any other.
	scalar kind = iota
	vector
	// condition is a vector from which a comparison has dropped some series.
	condition
)

type node interface {
	kind() kind
	evaluate(e *evaluation) []Series
}

type number float64

func (number) kind() kind                      { return scalar }
func (n number) evaluate(*evaluation) []Series { return []Series{{Value: float64(n)}} }

// leaf is a term, and its index in Rule.Terms.
type leaf struct {
	term  *Term
	index int
}

func (leaf) kind() kind { return vector }

func (l leaf) evaluate(e *evaluation) (all []Series) {
	for _, instance := range e.instances {
		for _, series := range instance.Readings[l.index].Series {
			series.Labels = strings.TrimSuffix(instance.label()+","+series.Labels, ",")
			all = append(all, series)
		}
	}
	if !slices.ContainsFunc(e.instances, func(i Instance) bool { return !i.Readings[l.index].Absent }) {
		e.problems = append(e.problems, "no instance has the metric, or the labels, of "+l.term.Text)
	}
	return all
}

type aggregate struct {
	name string
	of   node
}

func (aggregate) kind() kind { return vector }

func (a aggregate) evaluate(e *evaluation) []Series { return reduce(a.name, a.of.evaluate(e)) }

func reduce(how string, all []Series) []Series {
	if len(all) == 0 {
		return nil
	}
	sum, least, most := 0.0, all[0].Value, all[0].Value
	for _, series := range all {
		// A NaN, as of an idle instance's ratio, gives way to any number.
		sum += series.Value
		if series.Value < least || math.IsNaN(least) {
			least = series.Value
		}
		if series.Value > most || math.IsNaN(most) {
			most = series.Value
		}
	}
	return []Series{{Value: map[string]float64{"sum": sum, "avg": sum / float64(len(all)), "min": least, "max": most}[how]}}
}

var arithmetic = map[string]func(x, y float64) float64{
	"+": func(x, y float64) float64 { return x + y },
	"-": func(x, y float64) float64 { return x - y },
	"*": func(x, y float64) float64 { return x * y },
	"/": func(x, y float64) float64 { return x / y },
}

var comparisons = map[string]func(x, y float64) bool{
	">":  func(x, y float64) bool { return x > y },
	"<":  func(x, y float64) bool { return x < y },
	">=": func(x, y float64) bool { return x >= y },
	"<=": func(x, y float64) bool { return x <= y },
	"==": func(x, y float64) bool { return x == y },
	"!=": func(x, y float64) bool { return x != y },
}

type binary struct {
	operator    string
	left, right node
}

func (b binary) kind() kind {
	switch {
	case arithmetic[b.operator] != nil, b.operator == "and":
		return max(b.left.kind(), b.right.kind())
	case b.operator == "or":
		return min(b.left.kind(), b.right.kind())
	}
	return condition
}

func (b binary) evaluate(e *evaluation) (result []Series) {
	left, right := b.left.evaluate(e), b.right.evaluate(e)
	if b.operator == "or" {
		taken := byLabels(left)
		return append(left, slices.DeleteFunc(right, func(s Series) bool { _, has := taken[s.Labels]; return has })...)
	}
	pairs := b.pair(left, right)
	if filtered := max(b.left.kind(), b.right.kind()) == condition; !filtered && len(pairs) == 0 && min(len(left), len(right)) > 0 {
		e.problems = append(e.problems, fmt.Sprintf("the two sides of %s have different labels, {%s} and {%s}; put each in sum()", b.operator, left[0].Labels, right[0].Labels))
	}
	for _, p := range pairs {
		if compute := arithmetic[b.operator]; compute != nil {
			result = append(result, Series{Labels: p.kept.Labels, Value: compute(p.left, p.right)})
		} else if b.operator == "and" || comparisons[b.operator](p.left, p.right) {
			result = append(result, p.kept)
		}
	}
	return result
}

// pair is two values that an operator joins, and the series that stands for them.
type pair struct {
	left, right float64
	kept        Series
}

func (b binary) pair(left, right []Series) (pairs []pair) {
	if b.left.kind() == scalar {
		for _, series := range right {
			pairs = append(pairs, pair{left[0].Value, series.Value, series})
		}
		return pairs
	}
	others := byLabels(right)
	for _, series := range left {
		if b.right.kind() == scalar {
			pairs = append(pairs, pair{series.Value, right[0].Value, series})
		} else if other, has := others[series.Labels]; has {
			pairs = append(pairs, pair{series.Value, other, series})
		}
	}
	return pairs
}

func byLabels(all []Series) map[string]float64 {
	values := make(map[string]float64, len(all))
	for _, series := range all {
		values[series.Labels] = series.Value
	}
	return values
}
