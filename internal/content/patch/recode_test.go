package patch

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

// installed is an app's files. One of them differs a little between versions.
func installed(version int) Files {
	files := Files{"usr/bin/app": patchtest.Edit(uint64(version), patchtest.Text(1, 50_000), 1)}
	for i := range 5 {
		files[fmt.Sprintf("usr/share/%d.txt", i)] = patchtest.Text(uint64(100+i), 3000)
	}
	return files
}

func TestPackagesAndImagesCostLittleMoreThanTheirFiles(t *testing.T) {
	for name, pack := range map[string]func(*testing.T, Files) []byte{
		"tar.xz":  func(t *testing.T, f Files) []byte { return patchtest.XZ(t, patchtest.Tar(t, f)) },
		"tar.bz2": func(t *testing.T, f Files) []byte { return patchtest.Pipe(t, patchtest.Tar(t, f), "bzip2") },
		"deb": func(t *testing.T, f Files) []byte {
			return patchtest.Deb(Files{"data.tar.xz": patchtest.Pipe(t, patchtest.Tar(t, f), "xz", "-2")})
		},
		"conda": func(t *testing.T, f Files) []byte {
			return patchtest.Zip(t, Files{"pkg.tar.zst": patchtest.Pipe(t, patchtest.Tar(t, f), "zstd", "-19")})
		},
		"rpm":  func(t *testing.T, f Files) []byte { return patchtest.RPM(patchtest.Zstd(t, patchtest.Cpio(f))) },
		"snap": func(t *testing.T, f Files) []byte { return patchtest.Squashfs(t, f, "-comp", "xz") },
		"sqfs": func(t *testing.T, f Files) []byte { return patchtest.Squashfs(t, f, "-comp", "gzip") },
		"img.zst": func(t *testing.T, f Files) []byte {
			return patchtest.Zstd(t, patchtest.Ext(t, f, "1M", "-t", "ext4", "-O", "^has_journal"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var s store
			next := pack(t, installed(2))
			base, target := s.add(t, Files{"app-1.0." + name: pack(t, installed(1))}), s.add(t, Files{"app-1.1." + name: next})
			for effort, percent := range map[Effort]int{Best: 6, Quick: 8, Fast: 20, Rough: 25} {
				if patch, _ := s.ship(t, target, MakeOptions{Base: base, Effort: effort}); len(patch) > len(next)*percent/100 {
					t.Errorf("at effort %d, %d bytes for %d", effort, len(patch), len(next))
				}
			}
		})
	}
}

func TestBitcodeSurvivesAShiftOfSomeBits(t *testing.T) {
	next := patchtest.Bitcode("app-1.10", 5000)
	if patch := upgrade(t, Files{"a.bc": patchtest.Bitcode("app-1.9", 5000)}, Files{"a.bc": next}); len(patch) > 100 {
		t.Fatalf("%d bytes for %d", len(patch), len(next))
	}
}

func TestTheFirstFormatHoldsNoNewContainer(t *testing.T) {
	var s store
	next := patchtest.XZ(t, patchtest.Text(1, 20_000))
	base := s.add(t, Files{"a.xz": patchtest.XZ(t, patchtest.Text(1, 20_000)[1:])})
	if patch, _ := s.ship(t, s.add(t, Files{"a.xz": next}), MakeOptions{Base: base, Version: version.First}); len(patch) < len(next)*9/10 {
		t.Fatalf("%d bytes for %d: it was opened", len(patch), len(next))
	}
}

func TestAFirstInstallKeepsTheSmallerOfRecodedAndUntouched(t *testing.T) {
	// Nothing packs noise of six bits better than zstd does, and its tokens would come on top.
	noise := patchtest.Random(1, 25_000)
	for i := range noise {
		noise[i] &= 63
	}
	tight, loose := patchtest.Pipe(t, noise, "zstd", "-1"), patchtest.Pipe(t, patchtest.Text(1, 30_000), "zstd", "--fast=3")
	var s store
	var costs []Cost
	patch, _ := s.ship(t, s.add(t, Files{"tight": tight, "loose": loose}), MakeOptions{Costs: func(c []Cost) { costs = c }})
	if len(patch) > len(tight)+len(loose)*3/4 || costs[0].Path != "tight" || !strings.Contains(costs[0].Why, noGain) {
		t.Fatalf("%d bytes for %d and %d: %v", len(patch), len(tight), len(loose), costs)
	}
}

func TestAStreamThatCannotBeRebuiltGoesAsItIsAndSaysWhy(t *testing.T) {
	var s store
	var costs []Cost
	whole := patchtest.XZ(t, patchtest.Text(1, 20_000))
	s.ship(t, s.add(t, Files{"a.xz": bytes.Clone(whole[:len(whole)/2])}), MakeOptions{Base: s.add(t, Files{"a.xz": whole}), Costs: func(c []Cost) { costs = c }})
	if len(costs) != 1 || !strings.Contains(costs[0].Why, "cut short") {
		t.Fatal(costs)
	}
}
