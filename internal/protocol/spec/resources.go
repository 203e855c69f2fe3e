package spec

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// Resources is what one instance reserves on its machine, and may not pass. Zero is neither a reservation nor a limit.
type Resources struct {
	Memory units.Size `cbor:"1,keyasint,omitempty" yaml:"memory" json:"memory,omitempty"`
	// CPU is in cores.
	CPU float64 `cbor:"2,keyasint,omitempty" yaml:"cpu" json:"cpu,omitempty"`
	// GPU and Counted count the devices of an Offer that it has to itself.
	GPU     int            `cbor:"430,keyasint,omitempty" yaml:"gpu" json:"gpu,omitempty"`
	Counted map[string]int `cbor:"431,keyasint,omitempty" yaml:"counted" json:"counted,omitempty"`
}

// Resource is memory, cpu, or a kind of device.
type Resource string

const (
	memory Resource = "memory"
	cpu    Resource = "cpu"
	gpu    Resource = "gpu"

	devicePrefix = "LODESTAR_DEVICE_"
	// mostKinds and mostDevices bound an app's, and a machine's.
	mostKinds, mostDevices = 16, 256
)

var (
	deviceKind = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	deviceName = regexp.MustCompile(`^[^,[:space:][:cntrl:]]{1,255}$`)
)

// IsDevice is false for memory and cpu.
func (r Resource) IsDevice() bool { return r != memory && r != cpu }

// Variable names the one that lists an instance's devices of this kind.
func (r Resource) Variable() string { return devicePrefix + inVariable(string(r)) }

// Text words an amount.
func (r Resource) Text(amount int64) string {
	switch r {
	case memory:
		return fmt.Sprint(units.Size(amount), " of memory")
	case cpu:
		return fmt.Sprint(float64(amount)/1000, " cpu")
	}
	return fmt.Sprintf("%d %s", amount, r)
}

// IsZero is true if nothing is asked for.
func (r Resources) IsZero() bool { return r.Memory == 0 && r.CPU == 0 && !r.HasDevices() }

// HasDevices reports whether any device is asked for.
func (r Resources) HasDevices() bool { return r.GPU != 0 || len(r.Counted) > 0 }

// Of is the amount of one: in bytes, thousandths of a core, or devices.
func (r Resources) Of(resource Resource) int64 {
	switch resource {
	case memory:
		return int64(r.Memory)
	case cpu:
		return int64(math.Round(r.CPU * 1000))
	case gpu:
		return int64(r.GPU)
	}
	return int64(r.Counted[string(resource)])
}

// All yields each amount that is not zero, in a fixed order.
func (r Resources) All() iter.Seq2[Resource, int64] {
	return func(yield func(Resource, int64) bool) {
		names := []string{string(gpu), string(memory), string(cpu)}
		if len(r.Counted) > 0 {
			names = append(slices.Sorted(maps.Keys(r.Counted)), names...)
		}
		for _, name := range names {
			if amount := r.Of(Resource(name)); amount != 0 && !yield(Resource(name), amount) {
				return
			}
		}
	}
}

// Admits reports whether a machine that offers these may have some amount reserved. One that
// states no memory or cpu takes any, as it did before there were reservations.
func (r Resources) Admits(resource Resource, amount int64) bool {
	return amount <= r.Of(resource) || r.Of(resource) == 0 && !resource.IsDevice()
}

func (r Resources) check(path string) error {
	const leastMemory, leastCPU, mostCPU = 1 << 20, 0.01, 4096
	switch {
	case r.Memory != 0 && r.Memory < leastMemory:
		return yamlfile.Field(path+".memory", "%v is too little to run anything; write a size such as 512MiB", r.Memory)
	case r.CPU != 0 && (r.CPU < leastCPU || r.CPU > mostCPU):
		return yamlfile.Field(path+".cpu", "expected %v to %v cores, not %v", leastCPU, mostCPU, r.CPU)
	case r.GPU < 0 || r.GPU > mostDevices:
		return yamlfile.Field(path+".gpu", "expected up to %d devices, not %d", mostDevices, r.GPU)
	case len(r.Counted) > mostKinds:
		return yamlfile.Field(path+".counted", "there are %d kinds, and the limit is %d", len(r.Counted), mostKinds)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Counted)) {
		switch field, count := path+".counted."+kind, r.Counted[kind]; {
		case !deviceKind.MatchString(kind):
			return yamlfile.Field(field, "a kind of device has up to 32 small letters, digits and hyphens, and starts with a letter")
		case Resource(kind) == gpu || !Resource(kind).IsDevice():
			return yamlfile.Field(field, "write this as %s.%s", path, kind)
		case count < 1 || count > mostDevices:
			return yamlfile.Field(field, "expected 1 to %d devices, not %d", mostDevices, count)
		}
	}
	return nil
}

// Offer is what a machine's administrator lets apps reserve.
type Offer struct {
	Memory units.Size `yaml:"memory,omitempty"`
	CPU    float64    `yaml:"cpu,omitempty"`
	// GPU and Counted name each device: by its path in /dev, or by whatever its apps call it.
	GPU     []string            `yaml:"gpu,omitempty"`
	Counted map[string][]string `yaml:"counted,omitempty"`
}

// Devices lists those of one kind.
func (o Offer) Devices(kind Resource) []string {
	if kind == gpu {
		return o.GPU
	}
	return o.Counted[string(kind)]
}

// Total counts the devices.
func (o Offer) Total() Resources {
	total := Resources{Memory: o.Memory, CPU: o.CPU, GPU: len(o.GPU), Counted: map[string]int{}}
	for kind, devices := range o.Counted {
		total.Counted[kind] = len(devices)
	}
	return total
}

// IsDevicePath reports whether a device's name is a file that its instance must be given.
func IsDevicePath(name string) bool { return strings.HasPrefix(name, "/dev/") }

// Check refuses an offer that is malformed, or that could give one device out twice. path is its key.
func (o Offer) Check(path string) error {
	if err := o.Total().check(path); err != nil {
		return err
	}
	var paths []string
	for kind := range o.Total().All() {
		for i, name := range o.Devices(kind) {
			switch {
			case !deviceName.MatchString(name), name[0] == '/' && (!IsDevicePath(name) || !isPlainPath(name)):
				return yamlfile.Field(path, "expected a path such as /dev/dri/renderD128, or a name with no comma or space, not %q", name)
			case slices.Contains(o.Devices(kind)[:i], name), slices.Contains(paths, name):
				return yamlfile.Field(path, "the %s %s is listed twice", kind, name)
			case IsDevicePath(name):
				paths = append(paths, name)
			}
		}
	}
	return nil
}
