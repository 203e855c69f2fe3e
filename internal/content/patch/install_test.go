package patch

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

// classes are alike, as those of a jar are, so that they compress far better together.
func classes(seed uint64, count int) Files {
	files, common := Files{}, patchtest.Random(seed, 1500)
	for i := range uint64(count) {
		files[fmt.Sprintf("org/example/%d/Class%04d", seed, i)] = append(patchtest.Random(seed<<32|i, 100), bytes.Repeat(common, 2)...)
	}
	return files
}

// denseInstall has just too much for the strong coder at Quick, but little that is new.
func denseInstall(t testing.TB) Files {
	shared := classes(1, 300)
	bundle := classes(2, 20)
	maps.Copy(bundle, shared)
	files := Files{"lib.jar": patchtest.Zip(t, shared), "bundle.jar": patchtest.Zip(t, bundle), "lib.so": patchtest.Library(t, 1), "notes": patchtest.Text(1, 5000)}
	for i := range 300 {
		files[fmt.Sprint("padding", i)] = fmt.Append(make([]byte, 200_000), i)
	}
	return files
}

func TestALargeInstallTakesLZMAOnlyFromFormatFour(t *testing.T) {
	m := &maker{effort: Quick, forest: forest{version: version.Fourth}}
	fresh, changed := &unit{targetSize: 16 << 20}, &unit{sourceSize: 1, targetSize: 16 << 20}
	if !m.unitOptions(fresh, 1<<30).Dense || m.unitOptions(fresh, 32<<20).Dense || m.unitOptions(changed, 1<<30).Dense {
		t.Error("it is not for the new units of a large patch alone")
	}
	m.version = version.Third
	if m.unitOptions(fresh, 1<<30).Dense {
		t.Error("format 3 took it")
	}
}

func TestAHurriedInstallOpensJarsAsItsEffortAllows(t *testing.T) {
	var s store
	files := Files{}
	for i := range uint64(110) {
		files[fmt.Sprint(i, ".jar")] = patchtest.Zip(t, classes(i, 50))
	}
	target := s.add(t, files)
	size := func(effort Effort, v version.Number) int {
		patch, _ := s.ship(t, target, MakeOptions{Effort: effort, Version: v})
		return len(patch)
	}
	closed, raw, rough := size(Raw, version.Third), size(Raw, version.Fourth), size(Rough, version.Fourth)
	if raw >= closed || rough >= raw*9/10 {
		t.Errorf("unopened they take %d bytes, at Raw %d and at Rough %d", closed, raw, rough)
	}
}

func TestJarsThatBundleTheSameLibrarySendItOnce(t *testing.T) {
	var s store
	library, files := Files{}, Files{}
	for i := range uint64(600) {
		library[fmt.Sprintf("library/%04d", i)] = patchtest.Random(i, 10_000)
	}
	for i := range uint64(3) {
		library["app"] = patchtest.Text(i, 500+int(i))
		files[fmt.Sprint(i, ".jar")] = patchtest.Zip(t, library)
	}
	if patch, _ := s.ship(t, s.add(t, files), MakeOptions{Effort: Rough}); len(patch) > 7_000_000 {
		t.Errorf("6 MB of library took %d bytes", len(patch))
	}
}

func TestASmallInstallOfJarsTakesNoMoreThanInFormatThree(t *testing.T) {
	var s store
	target := s.add(t, Files{"a.jar": patchtest.Zip(t, classes(1, 30)), "b.jar": patchtest.Zip(t, classes(1, 31))})
	third, _ := s.ship(t, target, MakeOptions{Version: version.Third})
	if fourth, _ := s.ship(t, target, MakeOptions{}); len(fourth) > len(third)+checksumSize {
		t.Errorf("it takes %d bytes, for %d", len(fourth), len(third))
	}
}
