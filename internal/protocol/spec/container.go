package spec

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"regexp"
	"slices"

	"lodestar/internal/platform/yamlfile"
)

// Publication gives a container's TCP port another number too.
type Publication struct {
	Port int `cbor:"1,keyasint,omitempty" yaml:"port" json:"port"`
	To   int `cbor:"2,keyasint,omitempty" yaml:"to" json:"to"`
	// Address is the only one of the machine's that Port is open on, if it is set.
	Address string `cbor:"3,keyasint,omitempty" yaml:"address" json:"address,omitempty"`
}

// ProjectVariable, in an app's env, names the Compose project that it came from. Two projects' services may have one name, and must not replace each other.
const ProjectVariable = "COMPOSE_PROJECT_NAME"

// HostVolumes are those that are parts of the machine.
func HostVolumes(a App) []Volume { return slices.DeleteFunc(slices.Clone(a.Volumes), Volume.isOwn) }

// OwnVolumes are the paths of the others, which are kept as an image's VOLUME is.
func OwnVolumes(a App) (paths []string) {
	for _, volume := range a.Volumes {
		if volume.isOwn() {
			paths = append(paths, volume.Target())
		}
	}
	return paths
}

func (v Volume) isOwn() bool { return v.Host == "" && v.Path != "" }

func checkOwnVolume(a App, field string, volume Volume) error {
	switch {
	case a.Runtime != Container:
		return yamlfile.Field(field, "only a container's volume can do without a host; a process keeps its data in $LODESTAR_DATA")
	case !a.Stateful:
		return yamlfile.Field(field, "a volume with no host is kept only with stateful: true")
	case volume.ReadOnly:
		return yamlfile.Field(field+".readOnly", "a volume with no host would stay empty")
	case a.HasVolumeAt(volume.Target()):
		return yamlfile.Field(field+".path", "it lies in a volume of the machine's")
	}
	return nil
}

// HasKeysOfCompose reports whether a container has a key that came with Derived.LikeDocker, and so asks for that.
func HasKeysOfCompose(a App) bool {
	return a.WorkingDir != "" || len(a.Args)+len(a.Hosts)+len(a.Publish)+len(OwnVolumes(a)) > 0
}

// HostNames gives what each name in a container's /etc/hosts stands for: an IP address, or one of the Addressed apps.
func HostNames(a App) map[string]string {
	names := map[string]string{}
	for _, other := range a.Addressed() {
		variable := ServiceVariable(other)
		if a.Derived.LikeDocker && a.Env[variable] == "" && a.Sealed[variable] == nil {
			names[other] = other
		}
	}
	maps.Copy(names, a.Hosts)
	return names
}

var hostName = regexp.MustCompile(`^\w[\w.-]{0,252}$`)

func checkContainer(a App) error {
	for _, key := range []struct {
		name string
		set  bool
	}{{"args", len(a.Args) > 0}, {"workingDir", a.WorkingDir != ""}, {"hosts", len(a.Hosts) > 0}, {"publish", len(a.Publish) > 0}} {
		if key.set && a.Runtime != Container {
			return yamlfile.Field("spec."+key.name, "only a container has this")
		}
	}
	switch {
	case len(a.Args) > 0 && len(a.Command) > 0:
		return yamlfile.Field("spec.args", "they follow the image's entrypoint, which command replaces; put them in command")
	case slices.ContainsFunc(a.Args, hasNUL):
		return yamlfile.Field("spec.args", "an argument holds a NUL character")
	case a.WorkingDir != "" && a.WorkingDir != "/" && !isPlainPath(a.WorkingDir):
		return yamlfile.Field("spec.workingDir", "expected an absolute path such as /srv, not %q", a.WorkingDir)
	}
	return cmp.Or(checkHosts(a), checkPublish(a))
}

func checkHosts(a App) error {
	for _, name := range slices.Sorted(maps.Keys(a.Hosts)) {
		address, err := netip.ParseAddr(a.Hosts[name])
		switch isAddress := err == nil && address.Zone() == ""; {
		case !hostName.MatchString(name):
			return yamlfile.Field("spec.hosts."+name, "a name has letters, digits, dots, hyphens and underscores")
		case !isAddress && !slices.Contains(a.Addressed(), a.Hosts[name]):
			return yamlfile.Field("spec.hosts."+name, "expected an IP address, or an app under needs or discover, not %q", a.Hosts[name])
		}
	}
	return nil
}

func checkPublish(a App) error {
	for i, p := range a.Publish {
		address, _ := netip.ParseAddr(p.Address) // what is none is not IPv4
		listens := func(other Publication) bool { return other.To == p.Port }
		clashes := func(other Publication) bool {
			return other.Port == p.Port && (other.Address == p.Address || other.Address == "" || p.Address == "")
		}
		switch field := fmt.Sprintf("spec.publish[%d]", i); {
		case a.Job:
			return yamlfile.Field(field, "a job runs to its end on one machine, and has none")
		case a.Rollout.MaxSurge != 0:
			return yamlfile.Field(field, "a successor under maxSurge starts on the same machine, where the old instance still has the port")
		case min(p.Port, p.To) < 1 || max(p.Port, p.To) > math.MaxUint16:
			return yamlfile.Field(field, "expected two ports of 1 to %d, such as {port: 8080, to: 80}", math.MaxUint16)
		case p.Address != "" && !address.Is4():
			return yamlfile.Field(field+".address", "expected an IPv4 address, not %q", p.Address)
		case p.Port == a.Port || slices.ContainsFunc(a.Publish, listens):
			return yamlfile.Field(field+".port", "the container listens on %d itself, and shares the machine's network", p.Port)
		case slices.ContainsFunc(a.Publish[:i], clashes):
			return yamlfile.Field(field+".port", "%d is published twice", p.Port)
		}
	}
	return nil
}
