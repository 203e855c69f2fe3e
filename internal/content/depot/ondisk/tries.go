package ondisk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/footprint"
)

const triesDir = "tries"

const (
	// Work is given up at mostBlame. A process that ends during it adds one, or heavyBlame if it then
	// had over half of its memory. So a kill for another reason seldom costs the patch, which is dear to replace.
	mostBlame, heavyBlame = 6, 3
	weighGap              = 20 * time.Millisecond
	// blameLife allows for a smaller load, or another program.
	blameLife = 24 * time.Hour
)

var errLethal = errors.New("the process has ended several times while it worked on this patch, most likely for want of memory")

// tries keeps a patch from ending a process at each start. Each that is being made or applied has a file:
//
//	boot blame
//
// with the blame that it will have if the process ends now. A power cut is no patch's doing, and changes
// the boot, so nothing is synced. Any failure here only forgets.
type tries struct {
	dir, boot string
	heavy     func() bool
}

func openTries(dir string) tries {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, power cuts count
	half := sync.OnceValue(func() int64 { return footprint.Memory() / 2 })
	t := tries{dir, "boot-" + strings.TrimSpace(string(boot)), func() bool { return ownMemory() > half() }}
	_ = os.MkdirAll(dir, 0o700)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); t.blame(path) == 0 {
			_ = os.Remove(path)
		}
	}
	return t
}

// ownMemory leaves out the pages of files, which the kernel can take back.
func ownMemory() int64 {
	text, _ := os.ReadFile("/proc/self/statm") // without it, no end counts as heavy
	var size, resident, shared int64
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}

func (t tries) blame(path string) (blame int) {
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) < blameLife {
		text, _ := os.ReadFile(path)
		_, _ = fmt.Sscanf(string(text), t.boot+" %d", &blame)
	}
	return blame
}

// begin fails with errLethal, or returns what to call however the work ends.
func (t tries) begin(work digest.Sum) (end func(), err error) {
	path := filepath.Join(t.dir, work.String())
	before := t.blame(path)
	if before >= mostBlame {
		return nil, errLethal
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return func() {}, nil //nolint:nilerr // A full disk must not stop an urgent patch.
	}
	note := func(more int) { _, _ = file.WriteAt(fmt.Appendf(nil, "%s %d\n", t.boot, before+more), 0) }
	note(1)
	ended, gone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(gone)
		t.weigh(note, ended)
	}()
	return func() {
		close(ended)
		<-gone
		_, _ = file.Close(), os.Remove(path)
	}, nil
}

// weigh notes each change of the blame.
func (t tries) weigh(note func(blame int), ended <-chan struct{}) {
	for tick, noted := time.Tick(weighGap), 1; ; {
		select {
		case <-ended:
			return
		case <-tick:
		}
		blame := 1
		if t.heavy() {
			blame = heavyBlame
		}
		if blame != noted {
			note(blame)
		}
		noted = blame
	}
}
