package compose

import (
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
)

// place is what one service mounts of the project's directories or named volumes. Two mounts see each other's files if one's place lies in the other's.
type place struct {
	service, target string
	isVolume        bool
	// path is a directory's on this computer, or a volume's name and the path in it. It is empty for a volume with no name.
	path   string
	writes bool
}

func (p *project) placeOf(service string, mount types.ServiceVolumeConfig) place {
	at := place{service: service, target: cleanPath(mount.Target), isVolume: mount.Type == types.VolumeTypeVolume, writes: !mount.ReadOnly}
	if !at.isVolume {
		at.path = filepath.ToSlash(p.local(mount.Source))
		return at
	}
	// Two keys with one name are one volume to Docker.
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(p.Volumes))) {
		if mount.Source != "" && p.Volumes[key].Name == p.Volumes[mount.Source].Name {
			at.path = "/" + key
		}
	}
	if at.path != "" && mount.Volume != nil {
		at.path = path.Join(at.path, mount.Volume.Subpath)
	}
	return at
}

func (p *project) resolvePlaces() {
	for _, name := range slices.Sorted(maps.Keys(p.Services)) {
		for _, mount := range p.Services[name].Volumes {
			isProjects := mount.Type == types.VolumeTypeBind && !path.IsAbs(mount.Source) && !strings.HasPrefix(mount.Source, "~")
			if mount.Type == types.VolumeTypeVolume && mount.Source != "" || isProjects && !p.isFile(mount) && !p.isCode(name, mount) {
				p.places = append(p.places, p.placeOf(name, mount))
			}
		}
	}
}

func isWithin(inner, outer string) bool { return strings.HasPrefix(inner+"/", outer+"/") }

// holds reports whether another mount lies in this one, and needs to be the same directory for that to show.
func (at place) holds(other place) bool {
	if at.isVolume != other.isVolume || at.path == "" || !isWithin(other.path, at.path) {
		return false
	}
	isSeenThere := at.service == other.service && other.target == path.Join(at.target, strings.TrimPrefix(other.path, at.path))
	return !isSeenThere && (at.writes || other.writes || at.isVolume)
}

// sharers lists the services whose mounts overlap a place, with its own. It is nil if there is no other mount.
func (p *project) sharers(at place) (services []string) {
	for _, other := range p.places {
		if at.holds(other) || other.holds(at) {
			services = append(services, at.service, other.service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// writersOf lists the other services that may write a file.
func (p *project) writersOf(file place) (services []string) {
	for _, other := range p.places {
		if other.writes && other.service != file.service && other.holds(file) {
			services = append(services, other.service)
		}
	}
	return slices.Compact(services)
}

// hostOf is where a machine has a place that is shared. Directories and volumes lie side by side, unless two would then overlap or one lies outside the project.
func (p *project) hostOf(at place) string {
	home, top := path.Join("/srv", p.Name), filepath.ToSlash(p.WorkingDir)
	if at.isVolume {
		return home + at.path
	}
	shared := slices.DeleteFunc(slices.Clone(p.places), func(other place) bool { return p.sharers(other) == nil })
	for _, dir := range shared {
		inside := strings.TrimPrefix(dir.path, filepath.ToSlash(p.WorkingDir))
		clashes := func(volume place) bool {
			return volume.isVolume && (isWithin(volume.path, inside) || isWithin(inside, volume.path))
		}
		if dir.isVolume || isWithin(dir.path, top) && !slices.ContainsFunc(shared, clashes) {
			continue
		}
		home = path.Join("/srv", p.Name+".files")
		for !isWithin(dir.path, top) && top != path.Dir(top) {
			top = path.Dir(top)
		}
	}
	return path.Join(home, strings.TrimPrefix(at.path, top))
}
