package sim

import (
	"encoding/binary"
	"math"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/datatag"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/disk"
)

// An app's data directory is modelled as the oldest and newest generation that
// wrote to it. Only apps that the scenario purges have one.

const (
	dataPrefix = "data/"
	tagPrefix  = "since/"
)

func purgedApps(s *scenario.Scenario) map[string]bool {
	purged := map[string]bool{}
	for _, op := range s.Ops {
		if op.Purge {
			purged[op.App] = true
		}
	}
	return purged
}

// All implements agent.DataTags.
func (r *runtime) All() (map[string]uint64, error) {
	tags := map[string]uint64{}
	r.data().Scan(dataPrefix, func(key string, _ []byte) bool {
		tags[key[len(dataPrefix):]] = 0
		return true
	})
	r.data().Scan(tagPrefix, func(key string, value []byte) bool {
		tags[key[len(tagPrefix):]] = datatag.Decode(string(value))
		return true
	})
	return tags, nil
}

// Set implements agent.DataTags.
func (r *runtime) Set(app string, since uint64) { r.Store(app, since, func(bool) {}) }

// Store implements agent.DataTags.
func (r *runtime) Store(name string, value uint64, done func(bool)) {
	r.data().Write(&disk.Batch{Changes: []disk.Change{{Key: tagPrefix + name, Value: []byte(datatag.Encode(value)), Delete: value == 0}}})
	r.data().Sync(func() { done(true) })
}

// Contents implements agent.DataTags. The model loses a directory only with its tag.
func (r *runtime) Contents(app string) (found agent.Contents) {
	_, files := r.data().Get(dataPrefix + app)
	if _, tagged := r.data().Get(tagPrefix + app); tagged || files {
		found.Folders = map[string]agent.Folder{agent.DataFolder: {Identity: 1, Files: files}}
	}
	return found
}

// SetAside implements agent.DataTags. The model keeps only the data that is in use.
func (r *runtime) SetAside(app string, done func(error)) {
	r.witnessDeletion(app, true)
	r.data().Write(&disk.Batch{Changes: []disk.Change{{Key: dataPrefix + app, Delete: true}}})
	r.data().Sync(func() { done(nil) })
}

func (r *runtime) data() disk.KV { return r.process.Volume(appsVolume) }

func (r *runtime) writers(app string) (oldest, newest uint64, exists bool) {
	value, exists := r.data().Get(dataPrefix + app)
	if !exists {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:]), true
}

func (r *runtime) dataEvent(kind record.Kind, app string, generation, writer uint64) {
	r.run.witness(record.Event{
		Kind: kind, T: record.Seconds(r.run.now()), Cluster: r.cluster, Machine: r.machine, App: app, Generation: generation, Writer: writer,
	})
}

// useData is an instance or a hook reading its data directory, and writing to it.
func (r *runtime) useData(app string, generation uint64) {
	if !r.run.purged[app] {
		return
	}
	oldest, newest, exists := r.writers(app)
	if exists {
		r.dataEvent(record.Found, app, generation, oldest)
	} else {
		oldest = generation
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, min(oldest, generation)), max(newest, generation))
	r.data().Write(&disk.Batch{Changes: []disk.Change{{Key: dataPrefix + app, Value: value}}})
	r.data().Sync(func() {})
}

// deleteData calls done once the deletion is on disk.
func (r *runtime) deleteData(app string, done func()) {
	if _, exists := r.data().Get(dataPrefix + app); !exists {
		r.process.Post(done)
		return
	}
	if r.run.isCommanded(app) {
		r.witnessDeletion(app, false)
	} else {
		_, newest, _ := r.writers(app)
		r.dataEvent(record.Purged, app, 0, newest)
	}
	r.data().Write(&disk.Batch{Changes: []disk.Change{{Key: dataPrefix + app, Delete: true}}})
	r.data().Sync(done)
}

// leftData is what the machines that are up still hold, as a generation after
// all others would find it.
func (r *run) leftData() (events []record.Event) {
	for _, c := range r.scenario.Fleet.Clusters {
		for index := range c.Machines {
			n := r.nodes[scenario.Target{Role: scenario.Machine, Site: c.Name, Index: index}]
			if !n.host.Reachable() || r.commanded {
				continue
			}
			n.runtime.data().Scan(dataPrefix, func(key string, _ []byte) bool {
				app := key[len(dataPrefix):]
				oldest, _, _ := n.runtime.writers(app)
				events = append(events, record.Event{
					Kind: record.Found, T: record.Seconds(r.now()), Cluster: c.Name, Machine: index, App: app, Generation: math.MaxInt64, Writer: oldest,
				})
				return true
			})
		}
	}
	return events
}
