// Package gauge measures a computer's processors, memory and disks, and what its apps take of them.
package gauge

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lodestar/internal/logbook"
	"lodestar/internal/platform/procs"
)

const (
	// An app's data is added up at one reading in dataEvery, unless it has more than mostFiles.
	dataEvery = 10
	mostFiles = 200_000
)

// Gauge measures one computer. Read blocks, and is not for concurrent use.
type Gauge struct {
	Source string
	// Data is the node's directory. AppData holds each app's, and is empty where none run.
	Data, AppData string
	// Shared, unless it is empty, is on a disk that many nodes of a lab have in common.
	Shared string

	reads       int
	busy, total float64
	// spent is each app's processor time at the last reading.
	spent map[string]spending
}

type spending struct {
	root int
	cpu  time.Duration
	at   time.Time
}

// Read gives the processors' use since the last call, and the rest as it is now.
func (g *Gauge) Read(apps map[string]logbook.Footing) (readings []logbook.Reading) {
	add := func(app, name string, value float64, labels map[string]string) {
		readings = append(readings, logbook.Reading{Key: logbook.KeyOf(g.Source, app, name, labels), Value: value})
	}
	g.readMachine(add)
	paths, spent := []string{g.Data}, map[string]spending{}
	for _, app := range slices.Sorted(maps.Keys(apps)) {
		data := filepath.Join(g.AppData, app)
		paths = append(append(paths, data), apps[app].Volumes...)
		if root := apps[app].Root; root != 0 {
			spent[app] = g.readApp(app, root, add)
		}
		if g.reads%dataEvery != 0 {
			continue
		}
		if bytes, whole := sizeOf(data); whole {
			add(app, logbook.AppData, logbook.Round(bytes, 3), nil)
		}
	}
	g.readDisks(paths, add)
	g.spent = spent
	g.reads++
	return readings
}

type adder func(app, name string, value float64, labels map[string]string)

func hundredths(value float64) float64 { return float64(int64(max(0, value)*100+0.5)) / 100 }

func (g *Gauge) readMachine(add adder) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		total := busy + cpu.Idle + cpu.Iowait
		if g.total > 0 && total > g.total {
			add("", logbook.MachineCPU, hundredths((busy-g.busy)/(total-g.total)), nil)
		}
		g.busy, g.total = busy, total
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		add("", logbook.MachineMemory, logbook.Round(float64(*memory.MemAvailableBytes), 3), nil)
	}
}

func (g *Gauge) readApp(app string, root int, add adder) spending {
	now, memory := spending{root: root, at: time.Now()}, int64(0)
	family := procs.Descendants(root)
	if len(family) == 0 {
		return spending{}
	}
	for _, p := range family {
		now.cpu, memory = now.cpu+p.CPU, memory+p.InUse()
	}
	add(app, logbook.AppMemory, logbook.Round(float64(memory), 3), nil)
	if last := g.spent[app]; last.root == root {
		add(app, logbook.AppCPU, hundredths(float64(now.cpu-last.cpu)/float64(now.at.Sub(last.at))), nil)
	}
	return now
}

// readDisks names each file system by the first of the paths that is on it.
func (g *Gauge) readDisks(paths []string, add adder) {
	var shared unix.Stat_t
	isShared := g.Shared != "" && unix.Stat(g.Shared, &shared) == nil
	seen := map[uint64]bool{}
	for _, path := range paths {
		var file unix.Stat_t
		var disk unix.Statfs_t
		if unix.Stat(path, &file) != nil || seen[file.Dev] || unix.Statfs(path, &disk) != nil {
			continue
		}
		seen[file.Dev] = true
		if disk.Blocks == 0 || disk.Flags&unix.ST_RDONLY != 0 {
			continue
		}
		labels := map[string]string{"path": logbook.Clip(path, 200)}
		if isShared && file.Dev == shared.Dev {
			labels[logbook.SharedLabel] = "true"
		}
		add("", logbook.DiskFree, logbook.Round(float64(disk.Bavail)*float64(disk.Bsize), 4), labels)
		add("", logbook.DiskSize, logbook.Round(float64(disk.Blocks)*float64(disk.Bsize), 4), labels)
	}
}

// sizeOf is the disk that a directory takes. It follows no link.
func sizeOf(dir string) (bytes float64, whole bool) {
	files := 0
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error { // the app may delete a file at any time
		if info == nil {
			return nil
		}
		if stat, ok := info.Sys().(*syscall.Stat_t); ok {
			bytes += 512 * float64(stat.Blocks)
		}
		files++
		if files > mostFiles {
			return fs.SkipAll
		}
		return nil
	})
	return bytes, files > 0 && files <= mostFiles
}
