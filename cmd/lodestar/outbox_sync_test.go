package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/tooltest"
)

// syncTrace is what strace has printed of a lab's nodes, with each call on one line at its end.
type syncTrace []string

func readSyncTrace(path string) (calls syncTrace) {
	begun := map[string]string{}
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		thread, call, _ := strings.Cut(line, " ")
		call = strings.TrimSpace(call)
		if start, open := strings.CutSuffix(call, "<unfinished ...>"); open {
			begun[thread] = start
		} else if _, end, resumed := strings.Cut(call, " resumed>"); resumed {
			calls = append(calls, begun[thread]+end)
		} else {
			calls = append(calls, call)
		}
	}
	return calls
}

// storeCall matches a call on a store's folder, or on a file in it.
var storeCall = regexp.MustCompile(`^(pwrite|fsync|fdatasync|rename)\w*\(.*?/nodes/([^<>"]+)/(packs|manifests)(/[^<>"]+)?[>"]`)

// durable counts the stores below a path in which a release would outlast a power cut: its chunks and
// its manifest were synced before that was renamed, and the new name since.
func (trace syncTrace) durable(below string) int {
	unsynced, synced, named, whole := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, call := range trace {
		match := storeCall.FindStringSubmatch(call)
		if match == nil || !strings.HasPrefix(match[2], below) {
			continue
		}
		switch verb, store, folder, file := match[1], match[2], match[3], match[4]; {
		case folder == "packs" && file != "":
			unsynced[store] = verb == "pwrite"
		case verb == "rename":
			written, wrote := unsynced[store]
			named[store] = wrote && !written && synced[store+file]
		case folder == "manifests" && file == "" && named[store]:
			whole[store] = true
		default:
			synced[store+file] = verb != "pwrite"
		}
	}
	return len(whole)
}

func TestAnOutboxSyncsAFileOnTwoComputersBeforeItIsDeletedOrCalledHome(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		tooltest.Lacks(t, "root")
	}
	o, path := operateLab(t, "backup", nil), filepath.Join(t.TempDir(), "trace")
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, `artifact: f, command: [sleep, "600"], outbox: {dumps: }, `+neverLate))
	var nodes []struct {
		Target string
		PID    int
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(o.dir, "nodes.json"))), &nodes))
	// A slow sync lets whatever does not wait for it come first.
	args, traced := []string{"-f", "-y", "-s0", "-o", path, "-e", "signal=none", "-e", "trace=/^(pwrite64|f(data)?sync|rename.*|unlinkat)$", "-e", "inject=fsync:delay_enter=30000"}, 0
	for _, node := range nodes {
		if strings.HasPrefix(node.Target, "cluster/mars/") || strings.HasPrefix(node.Target, "ground/") {
			args, traced = append(args, "-p", strconv.Itoa(node.PID)), traced+1
		}
	}
	tracer := launch(t, []string{tooltest.Path(t, "strace")}, nil, args...)
	eventually(t, "strace to attach", func() bool { return strings.Count(tracer.printed(), " attached with ") >= traced })

	folder := o.find("volumes/backup/%outbox/dumps")[0]
	put(t, folder, "monday", randomBytes(50_000))
	shows(t, environment(o.dir), []string{"outbox", "list", "backup/dumps"}, "monday")
	if copies := readSyncTrace(path).durable("ground/"); copies < 2 {
		t.Errorf("the ground lists a file that %d replicas have synced", copies)
	}

	var trace syncTrace
	var deleted int
	eventually(t, "the file's deletion, and then a sync of its folder", func() bool {
		trace = readSyncTrace(path)
		deleted = slices.IndexFunc(trace, func(call string) bool { return strings.HasPrefix(call, "unlinkat") && strings.Contains(call, "monday") })
		return deleted >= 0 && slices.ContainsFunc(trace[deleted:], func(call string) bool { return strings.HasPrefix(call, "fsync") && strings.Contains(call, "/dumps>") })
	})
	if before := trace[:deleted]; max(before.durable("cluster/mars/controller/"), before.durable("ground/")) < 2 {
		t.Errorf("the file was deleted before two computers had synced it:\n%s", strings.Join(slices.DeleteFunc(before, func(call string) bool { return !storeCall.MatchString(call) }), "\n"))
	}
}
