package container

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/cluster/agent"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

// volumeWith makes a kept volume with some files, or names one that is yet to be made.
func volumeWith(dir, target string, names ...string) imageVolume {
	volume := imageVolume{target: target, dir: filepath.Join(dir, url.PathEscape(target[1:]))}
	for _, name := range names {
		must(0, errors.Join(os.MkdirAll(filepath.Join(volume.dir, "queue"), 0o700), os.WriteFile(filepath.Join(volume.dir, name), nil, 0o600)))
	}
	return volume
}

func TestNoEarlierVolumeIsMountedThroughALinkOrHiddenByOne(t *testing.T) {
	dir, root := t.TempDir(), t.TempDir()
	data, logs := volumeWith(dir, "/data", "rows"), volumeWith(dir, "/var/log/db", "log")
	must(0, errors.Join(os.Mkdir(root+"/var", 0o700), os.Symlink("/data", root+"/var/log")))
	if volumes, err := withEarlier([]imageVolume{data}, []imageVolume{data, logs}, root); len(volumes) != 1 {
		t.Errorf("got %v: %v", volumes, err)
	}
	if volumes, err := withEarlier([]imageVolume{volumeWith(dir, "/var")}, []imageVolume{logs}, root); err == nil {
		t.Errorf("it starts without its files, on %v", volumes)
	}
}

func TestAVolumeThatMovesDownToAnEmptyDirectoryStaysThatDirectory(t *testing.T) {
	dir := t.TempDir()
	volumes, err := withEarlier([]imageVolume{volumeWith(dir, "/db/queue")}, []imageVolume{volumeWith(dir, "/db", "rows")}, t.TempDir())
	if err != nil || volumes[0].inner != "queue" {
		t.Errorf("got %v: %v", volumes, err)
	}
}

func TestAVolumeThatOnlyAFailedImageDeclaredIsLeftOut(t *testing.T) {
	dir := t.TempDir()
	run := volumeWith(dir, "/run", "pid")
	run.noteMaker(2)
	for _, start := range []struct {
		generation uint64
		declared   []imageVolume
		kept       int
	}{{2, nil, 0}, {3, nil, 0}, {4, []imageVolume{run}, 1}, {5, nil, 1}} {
		if kept := withoutFailed(agent.Instance{Generation: start.generation, Reverts: start.generation == 2}, start.declared, []imageVolume{run}); len(kept) != start.kept {
			t.Errorf("generation %d has %v", start.generation, kept)
		}
	}
}

// withVolume is an image whose /data is user 999's.
func (r *rig) withVolume(target string, files ...string) string {
	entries := []it.Entry{it.Dir("data", 0o755)}
	for _, name := range files {
		for at := range name {
			if name[at] == '/' {
				entries = append(entries, it.Dir(name[:at], 0o755))
			}
		}
		entries = append(entries, it.File(name, "x"))
	}
	for i := range entries {
		entries[i].Uid = 999
	}
	config := oci.ImageConfig{User: "999", Volumes: map[string]struct{}{target: {}}}
	return it.Layout(it.Image{Config: config, Layers: [][]byte{r.shell, it.Layer(entries...)}}).Write(r.t.TempDir())
}

func TestFilesKeepTheirPathsWhileAVolumeMovesDownAndBack(t *testing.T) {
	for _, brought := range []string{"", "data/README", "data/db/in/defaults"} {
		t.Run(brought, func(t *testing.T) {
			r, app := newRig(t), spec.App{Stateful: true}
			upper, lower := r.withVolume("/data", strings.Fields(brought)...), r.withVolume("/data/db/in", strings.Fields(brought)...)
			r.prints(upper, app, "echo key > /data/key", "")
			r.prints(lower, app, "echo one > /data/db/in/a", "")
			r.prints(upper, app, "echo two > /data/db/in/b && touch /data/db/c && cat /data/db/in/a", "one")
			r.prints(lower, app, "cat /data/db/in/b", "two")
			if brought != "data/README" {
				r.prints(lower, app, "cat /data/key", "key")
			}
		})
	}
}

func TestAConfigurationFileLeavesNothingInAVolume(t *testing.T) {
	r := newRig(t)
	image, app := r.withVolume("/data"), spec.App{Stateful: true}
	r.prints(image, app, "touch /data/own", "")
	r.prints(image, spec.App{Stateful: true, Files: map[string]spec.File{"/data/conf": {Text: "a"}, "/data/own": {Text: "b"}}}, "test -s /data/conf || echo none", "")
	r.prints(image, app, "ls /data", "own")
}

func TestARollbackLeavesOutOnlyTheVolumeOfAnImageThatNeverSucceeded(t *testing.T) {
	for _, succeeded := range []bool{false, true} {
		run := volumeWith(t.TempDir(), "/run", "pid")
		run.noteMaker(2)
		for _, undoes := range []bool{!succeeded, false} {
			if kept := withoutFailed(agent.Instance{Generation: 3, Rollback: true, Good: true, UndoesFailure: undoes}, nil, []imageVolume{run}); (len(kept) == 1) != succeeded {
				t.Errorf("succeeded %v: it has %v", succeeded, kept)
			}
		}
	}
}

func TestAVolumeThatMovesDownTwiceKeepsItsFiles(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	r.prints(r.withVolume("/data", "data/code"), app, "", "")
	r.prints(r.withVolume("/data/own", "data/code"), app, "echo key > /data/own/key", "")
	r.prints(r.withVolume("/data/own/db", "data/code"), app, "cat /data/own/key", "key")
}

func TestAnImagesOwnFilesAreNotPutInAnEarlierVolume(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	r.prints(r.withVolume("/data"), app, "", "")
	r.prints(r.withVolume("/data/plugins", "data/plugins/broken"), app, "ls /data/plugins", "broken")
	if hasFiles(r.containers.Path("volumes", "web", "data"), ".") {
		t.Error("a revert would find them")
	}
}

// shows runs a script as some kind of start, and fails if that exits with 7.
func (r *rig) shows(image string, start agent.Instance, script string) error {
	start.App, start.Spec = "web", spec.App{Stateful: true, Command: []string{"sh", "-c", script}}
	start.Spec.Hooks.BeforeRollout = start.Spec.Command
	if r.Exit(r.Start(start, image)).Problem == "exit status 7" {
		return errors.New(script)
	}
	return nil
}

func TestARevertKeepsWhatWasWrittenInASeededInnerVolume(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	good, next := r.withVolume("/data"), r.withVolume("/data/uploads", "data/uploads/README", "data/uploads/index", "data/uploads/plugins/broken")
	r.prints(good, app, "", "")
	r.prints(next, app, "cd /data/uploads && echo photo > a && echo a > index", "")
	for range 2 { // the second try fails too
		for _, reverts := range []bool{true, true, false} {
			if err := r.shows(good, agent.Instance{Reverts: reverts}, `cd /data/uploads && test "$(echo *)" = "a index" || exit 7`); err != nil {
				t.Fatal(err)
			}
		}
		r.prints(next, app, "cd /data/uploads && touch plugins/new && rm plugins/new && echo $(cat a index README plugins/broken)", "photo a xx")
	}
}

func TestAFailedImagesPartOfAVolumeIsLeftOut(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	good := r.withVolume("/data/own", "data/code")
	r.prints(r.withVolume("/data", "data/code"), app, "", "")
	r.prints(good, app, "", "")
	r.prints(r.withVolume("/data/run", "data/code"), app, "touch /data/run/lock", "")
	if err := r.shows(good, agent.Instance{Reverts: true}, "test -e /data/run/lock && exit 7"); err != nil {
		t.Error(err)
	}
}

func TestAFailedTrysVolumeDoesNotReturnWhenItsPathIsEmptied(t *testing.T) {
	r, app := newRig(t), spec.App{Stateful: true}
	good, next := r.withVolume("/data"), r.withVolume("/data/queue", "data/queue/README")
	r.prints(good, app, "", "")
	r.prints(next, app, "ls /data/queue", "README")
	must(0, r.shows(good, agent.Instance{Reverts: true}, "touch /data/queue/new || exit 7"))
	r.prints(next, app, "rm /data/queue/new", "")
	r.prints(next, app, "ls /data/queue", "")
}

func TestTheThirdReleaseCannotStartEmptyOnAVolumeThatHasMoved(t *testing.T) {
	for from, to := range map[string]string{"/data": "/data/db", "/data/db": "/data"} {
		t.Run(to, func(t *testing.T) {
			r, app := newRig(t), spec.App{Stateful: true}
			first, moved, named := r.withVolume(from, "data/db/README"), r.withVolume(to), r.containers.Path("volumes", "web", url.PathEscape(to[1:]))
			r.prints(first, app, "echo one > /data/db/rows", "")
			r.prints(moved, app, "echo two > /data/more", "")
			r.prints(first, app, "cat /data/db/rows", "one")
			r.prints(moved, app, "echo $(cat /data/db/rows /data/more)", "one two")
			_, absent := os.Lstat(named)
			if _, err := os.Stat(named); err == nil || absent != nil {
				t.Errorf("after a move to %s, release 3.0 would mount a directory that lacks the rows", to)
			}
			for _, entry := range must(os.ReadDir(filepath.Dir(named))) {
				if entry.IsDir() { // as when the data is set aside
					must(0, os.RemoveAll(filepath.Join(filepath.Dir(named), entry.Name())))
				}
			}
			r.prints(moved, app, "touch "+to+"/new", "")
			must(os.Stat(filepath.Join(named, "new")))
		})
	}
}

// servesAnEntry starts an instance with an entry of files in its volume. hook runs one without that, which fails if it finds a file there.
func (r *rig) servesAnEntry() (server string, hook func(isRollback bool) (problem string)) {
	image, app := r.withVolume("/data"), spec.App{Stateful: true, Files: map[string]spec.File{"/data/in/conf": {Text: "a"}}}
	hook = func(isRollback bool) string {
		start := agent.Instance{App: "web", Hook: true, Rollback: isRollback, Spec: spec.App{Stateful: true}}
		start.Spec.Hooks.BeforeRollout = []string{"sh", "-c", "touch /data/in/own && test ! -e /data/in/conf"}
		return r.Exit(r.Start(start, image)).Problem
	}
	server = r.start(image, app, "trap exit TERM; sleep 600 & wait")
	r.Healthy(server)
	return server, hook
}

func TestAHookFindsNoEmptyFileWhereAnEntryWasDropped(t *testing.T) {
	r := newRig(t)
	server, hook := r.servesAnEntry()
	if refused, back := hook(false), hook(true); !strings.Contains(refused, "an empty file at /data/in/conf") || strings.Contains(back, "an empty file") {
		t.Errorf("beside the instance, a hook ends with %q, and a rollback's with %q", refused, back)
	}
	r.Stop(server)
	if problem := hook(false); problem != "" {
		t.Errorf("with no instance, it ends with %q", problem)
	}
}

func TestAMachineThatMissedARollbackLeavesOutOnlyAFailedImagesVolume(t *testing.T) {
	for maker, want := range map[uint64]int{2: 1, 3: 1, 4: 0, 5: 1} {
		run := volumeWith(t.TempDir(), "/run", "pid")
		run.noteMaker(maker)
		if kept := withoutFailed(agent.Instance{Generation: 5, Rollback: true, Good: true, UndoesSince: 3}, nil, []imageVolume{run}); len(kept) != want {
			t.Errorf("of generation %d's volume, it has %v", maker, kept)
		}
	}
}
