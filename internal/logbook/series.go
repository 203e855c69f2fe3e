package logbook

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/loop"
)

// The series that need no key in an app's file.
const (
	MachineCPU    = "lodestar_machine_cpu_ratio"
	MachineMemory = "lodestar_machine_memory_available_bytes"
	DiskFree      = "lodestar_machine_disk_free_bytes"
	DiskSize      = "lodestar_machine_disk_size_bytes"
	AppCPU        = "lodestar_app_cpu_cores"
	AppMemory     = "lodestar_app_memory_bytes"
	AppData       = "lodestar_app_data_bytes"
	AppExcess     = "lodestar_app_series_dropped"
)

// SharedLabel marks the series of a disk that is a lab's, and so says nothing of one machine.
const SharedLabel = "shared"

// Key names a series at a site: its source, app, name and then each label and value,
// with a byte between them that no UTF-8 has.
type Key string

const separator = "\xff"

// KeyOf takes an empty app for a series of the source itself.
func KeyOf(source, app, name string, labels map[string]string) Key {
	parts := []string{source, app, name}
	for _, label := range slices.Sorted(maps.Keys(labels)) {
		parts = append(parts, label, strings.ToValidUTF8(labels[label], "?"))
	}
	return Key(strings.Join(parts, separator))
}

// Parts undoes KeyOf, but for the labels.
func (k Key) Parts() (source, app, name string) {
	source, rest, _ := strings.Cut(string(k), separator)
	app, rest, _ = strings.Cut(rest, separator)
	name, _, _ = strings.Cut(rest, separator)
	return source, app, name
}

// Labels are those that KeyOf was given.
func (k Key) Labels() map[string]string {
	labels, parts := map[string]string{}, strings.Split(string(k), separator)
	for i := 4; i < len(parts); i += 2 {
		labels[parts[i-1]] = parts[i]
	}
	return labels
}

// MarshalBinary has a key travel as bytes, since it is not UTF-8.
func (k Key) MarshalBinary() ([]byte, error) { return []byte(k), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (k *Key) UnmarshalBinary(data []byte) error {
	*k = Key(data)
	return nil
}

// Reading is a series' present value.
type Reading struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Value float64
}

// Sample is a series' value at a time, in Unix seconds.
type Sample struct {
	Time  int64
	Value float64
}

// Series holds some samples of each of several.
type Series map[Key][]Sample

// InOrder sorts samples by time, and drops repeats.
func InOrder(samples []Sample) []Sample {
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Time, b.Time) })
	return slices.CompactFunc(samples, func(a, b Sample) bool { return a.Time == b.Time })
}

// Extremes reduces samples, in place, to the lowest and the highest. They keep their own
// times, so a coarse series is a part of the fine one, and the two merge with no rule.
func Extremes(samples []Sample) []Sample {
	byValue := func(a, b Sample) int { return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.Time, b.Time)) }
	return InOrder(append(samples[:0], slices.MinFunc(samples, byValue), slices.MaxFunc(samples, byValue)))
}

// Round keeps some significant digits of a measure. The rest are noise, which would take most of a page.
func Round(value float64, digits int) float64 {
	if value <= 0 {
		return 0
	}
	exponent := int(math.Floor(math.Log10(value))) + 1 - digits
	return scale(math.Round(scale(value, -exponent)), exponent)
}

// scale multiplies by a power of ten. It divides for a negative one, since 0.1 is not exact and 10 is.
func scale(value float64, exponent int) float64 {
	if exponent < 0 {
		return value / math.Pow10(-exponent)
	}
	return value * math.Pow10(exponent)
}

// SampleGap is the time between two readings. A lab's fast clock does not make them cheaper.
func SampleGap(l loop.Loop) time.Duration { return max(time.Minute, loop.Wall(l, time.Second)) }

// Footing is where an app is on a machine.
type Footing struct {
	// Root is the process that its own descend from, or 0 if it has only data there.
	Root int
	// Volumes are the machine's directories that it may write to.
	Volumes []string
}
