package container

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

// A container shares its machine's network, so another app's name need only lead to the machine where that runs. All its ports are then
// its own. A bundle has the /etc/hosts that says so, and beside it what that is made from, so that a restarted agent keeps it current too.
const hostsFile, namesFile = "hosts", "names.json"

// names are one container's.
type names struct {
	// Of is spec.HostNames, and Last has the IP addresses that each app had last. One that is restarting keeps them.
	Of   map[string]string
	Last map[string][]string
}

// hosts writes those files.
type hosts struct {
	// writing is held from reading an app's addresses until they are written, so that the newest are written last.
	writing   sync.Mutex
	bundles   string
	addresses func(app string) []string
}

// begin follows the making of a launch's bundle.
func (h *hosts) begin(launch process.Launch) error {
	n := names{Of: spec.HostNames(launch.Spec), Last: map[string][]string{launch.App: {"127.0.0.1"}}}
	if len(n.Of) == 0 {
		return nil
	}
	for _, app := range launch.Spec.Addressed() {
		// A start may be given an unhealthy instance, to mend it.
		if given := machinesAt([]string{launch.Env[spec.ServiceVariable(app)]}); given != nil {
			n.Last[app] = given
		}
	}
	h.writing.Lock()
	defer h.writing.Unlock()
	bundle := filepath.Join(h.bundles, launch.ID)
	return errors.Join(h.write(bundle, n, nil), os.Chmod(filepath.Join(bundle, hostsFile), 0o644))
}

// follow brings every container's up to date.
func (h *hosts) follow() (failures error) {
	h.writing.Lock()
	defer h.writing.Unlock()
	entries, _ := os.ReadDir(h.bundles) // no container has run
	for _, entry := range entries {
		bundle := filepath.Join(h.bundles, entry.Name())
		var n names
		stored, err := os.ReadFile(filepath.Join(bundle, namesFile))
		if err == nil {
			err = json.Unmarshal(stored, &n)
		}
		if err == nil {
			err = h.write(bundle, n, stored)
		}
		if !errors.Is(err, fs.ErrNotExist) { // it has no names, or has just ended
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// write does nothing if the names are as they were stored.
func (h *hosts) write(bundle string, n names, stored []byte) error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(n.Of)) {
		target := n.Of[name]
		if _, err := netip.ParseAddr(target); err == nil {
			n.Last[target] = []string{target}
		} else if now := machinesAt(h.addresses(target)); now != nil {
			n.Last[target] = now
		}
		for _, address := range n.Last[target] {
			text = fmt.Appendf(text, "%s %s\n", address, name)
		}
	}
	encoded, _ := json.Marshal(n) // it has only strings
	if bytes.Equal(encoded, stored) {
		return nil
	}
	machines, _ := os.ReadFile("/etc/hosts") // it may have none
	if err := overwrite(filepath.Join(bundle, hostsFile), append(text, machines...), stored == nil); err != nil {
		return err
	}
	return overwrite(filepath.Join(bundle, namesFile), encoded, stored == nil)
}

// overwrite keeps the file, which is mounted, and never shortens it, so that no reader finds it empty.
func overwrite(path string, text []byte, create bool) error {
	flags := os.O_WRONLY
	if create {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Write(append(text, bytes.Repeat([]byte("\n"), max(0, int(info.Size())-len(text)))...))
	}
	return errors.Join(err, file.Close())
}

// machinesAt gives the IP addresses of some host:ports. A host may be a machine's name, and is left out if that is unknown.
func machinesAt(addresses []string) (machines []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		found, _ := net.DefaultResolver.LookupHost(ctx, host)
		for _, machine := range found {
			if !slices.Contains(machines, machine) {
				machines = append(machines, machine)
			}
		}
	}
	return machines
}
