package container

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
)

func (r *rig) stack(layers ...[]byte) string {
	return it.Layout(it.Image{Layers: append([][]byte{r.shell}, layers...)}).Write(r.t.TempDir())
}

func (r *rig) layers() []string { return must(filepath.Glob(r.containers.Own(layersDir, "*"))) }

func TestALayerIsUnpackedOnceAndGoesWithItsLastRelease(t *testing.T) {
	r := newRig(t)
	base := it.Layer(it.File("base", "b"), it.File("gone", "g"))
	first, second := r.stack(base, it.Layer(it.File("app", "1"))), r.stack(base, it.Layer(it.File("app", "2"), it.File(".wh.gone", "")))
	const show = "cat /base /app /gone 2>/dev/null"
	r.prints(first, spec.App{}, show, "b1g")
	r.prints(second, spec.App{}, show, "b2")
	if got := len(r.layers()); got != 4 {
		t.Errorf("two images that share two layers have %d unpacked", got)
	}

	must(0, os.WriteFile(must(filepath.Glob(r.containers.Own(layersDir, "*", filesDir, "base")))[0], []byte("x"), 0))
	r.prints(second, spec.App{}, show, "b2")
	r.prints(first, spec.App{}, show, "b1g")
	if got := len(r.layers()); got != 4 {
		t.Errorf("after one was replaced for both, %d are unpacked", got)
	}

	r.containers.Retain([]digest.Sum{r.Lay("web", second)})
	r.Loop.Await(func() bool { return len(r.layers()) == 3 })
	r.prints(second, spec.App{}, show, "b2")
}

func TestAnImageThatTheReleasedAgentUnpackedIsUsedWhileItIsSound(t *testing.T) {
	r := newRig(t)
	source := r.stack(it.Layer(it.File("text", "whole")))
	dir := r.containers.Release(digest.Of([]byte(source)))
	old := filepath.Join(dir, flatDir)
	must(0, errors.Join(os.MkdirAll(old, 0o700), os.WriteFile(filepath.Join(old, configFile), []byte("{}"), 0o600), imageIn(source).Unpack(old+"/root")))
	must(0, os.WriteFile(filepath.Join(dir, flatSeal), must(fingerprint(old)), 0o600))
	if r.prints(source, spec.App{}, "cat /text", "whole"); len(r.layers()) > 0 {
		t.Error("it was unpacked again, under whatever runs on it")
	}
	must(0, os.WriteFile(old+"/root/text", []byte("whale"), 0))
	r.prints(source, spec.App{}, "cat /text", "whole")
}

func imageIn(dir string) *image.Image { return must(image.Read(must(filetree.Dir(dir))))[0] }

// listing has all that a container could see of a tree, but for directories' times and inodes' numbers.
func listing(root string) (map[string]string, error) {
	found := map[string]string{}
	return found, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name, stat := path[len(root):], info.Sys().(*syscall.Stat_t)
		found[name] = fmt.Sprint(info.Mode(), stat.Uid)
		if link, err := os.Readlink(path); err == nil {
			found[name] += " to " + link
		} else if info.Mode().IsRegular() {
			found[name] += fmt.Sprint(" ", info.ModTime().Unix(), " ", string(must(os.ReadFile(path))))
		}
		return nil
	})
}

func drawEntries(random *rand.Rand, count int) (entries []it.Entry) {
	name := func() string { return []string{"a", "b", "c"}[random.IntN(3)] }
	dir := func() string { return []string{"", "", name() + "/", name() + "/" + name() + "/"}[random.IntN(4)] }
	for range count {
		file := it.File(dir()+"f"+name(), fmt.Sprint(random.Int()))
		entry := []it.Entry{
			file, file, it.File(dir()+name(), ""), it.Dir(dir()+name(), 0o700+int64(random.IntN(0o100))), it.Symlink(dir()+name(), "/"+dir()),
			it.Link(dir()+"l", "fa"), it.File(dir()+".wh."+name(), ""), it.File(dir()+".wh.f"+name(), ""), it.File(dir()+".wh..wh..opq", ""),
		}[random.IntN(9)]
		entry.Uid = random.IntN(3)
		entries = append(entries, entry)
	}
	return entries
}

func drawLayers(random *rand.Rand, count int) (layers [][]byte) {
	for range count {
		layers = append(layers, it.Layer(drawEntries(random, 1+random.IntN(3))...))
	}
	return layers
}

func TestStackedLayersShowWhatOneTreeWould(t *testing.T) {
	r := newRig(t)
	random, l, sound := rand.New(rand.NewPCG(1, 1)), r.newLauncher(), 0
	many := make([][]byte, mostLayers+2)
	for n := range many {
		many[n] = it.Layer(it.File(fmt.Sprint(n%100), fmt.Sprint(n)))
	}
	for round := range 150 {
		layers := drawLayers(random, round%5)
		if round == 1 {
			layers = many
		}
		source, whole := it.Layout(it.Image{Layers: layers}).Write(t.TempDir()), filepath.Join(t.TempDir(), "root")
		unsound := imageIn(source).Unpack(whole)
		stack, problem := installed(r.containers.Release(r.Lay("web", source)))
		if (unsound == nil) != (problem == nil) {
			t.Fatalf("round %d: in one tree %v, and stacked %v", round, unsound, problem)
		} else if unsound != nil {
			continue
		}
		var got map[string]string
		must(0, l.view(stack, func(root string) (err error) {
			got, err = listing(root)
			return err
		}))
		if want := must(listing(whole)); !maps.Equal(got, want) {
			t.Fatalf("round %d: the stack has\n%v\nand one tree\n%v", round, got, want)
		}
		sound++
	}
	if sound < 75 {
		t.Errorf("only %d images were sound", sound)
	}
}

func TestALayerStaysWhileAContainerRunsOnIt(t *testing.T) {
	for name, unlink := range map[string]func(r *rig, source string){
		"it is replaced, for one damaged file": func(r *rig, source string) {
			must(0, os.Remove(must(filepath.Glob(r.containers.Own(layersDir, "*", filesDir, "other")))[0]))
			r.Lay("second", source)
		},
		"release 2.0 has unpacked the image anew": func(r *rig, source string) {
			must(0, os.RemoveAll(filepath.Join(r.containers.Release(digest.Of([]byte(source))), stackDir)))
			r.newLauncher().sweepLayers()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			source := r.stack(it.Layer(it.File("text", "whole"), it.File("other", "o")))
			running := r.start(source, spec.App{}, "sleep 600")
			r.Healthy(running)
			text := must(filepath.Glob(r.containers.Own(layersDir, "*", filesDir, "text")))[0]
			unlink(r, source)
			if _, err := os.Stat(text); err != nil {
				t.Errorf("the container has lost its files: %v", err)
			}
			r.Stop(running)
			r.Loop.Await(func() bool {
				_, err := os.Stat(text)
				return err != nil
			})
		})
	}
}
