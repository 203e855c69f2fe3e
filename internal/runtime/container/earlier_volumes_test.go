package container

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"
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
		if kept := withoutFailed(start.generation, start.generation == 2, start.declared, []imageVolume{run}); len(kept) != start.kept {
			t.Errorf("generation %d has %v", start.generation, kept)
		}
	}
}
