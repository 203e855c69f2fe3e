// Package growth tests that work grows no faster than its input, by counting statements and not by timing them.
package growth

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	sizeVariable = "LODESTAR_GROWTH_SIZE"
	// The second play is factor times the first. Linear work then grows 4-fold, a sort's about 5-fold, and quadratic work 16-fold.
	factor, mostGrowth = 4, 8
	// A block that runs less than leastTimes for each unit of size is too rare to judge.
	leastTimes = 20
)

// Check plays a test at two sizes, in a build that counts each block of some packages.
// It fails for every block whose count grows much faster than the size. Call it from a top-level test.
func Check(t *testing.T, size int, packages []string, play func(size int)) {
	t.Helper()
	if given, err := strconv.Atoi(os.Getenv(sizeVariable)); err == nil {
		play(given)
		return
	}
	program := filepath.Join(t.TempDir(), "counting.test")
	run(t, exec.Command("go", "test", "-c", "-vet=off", "-o", program, "-covermode=count", "-coverpkg="+strings.Join(packages, ",")))
	small, large := count(t, program, size), count(t, program, factor*size)
	if len(large) == 0 {
		t.Fatal("nothing was counted")
	}
	for block, times := range large {
		if times > leastTimes*factor*size && times > mostGrowth*small[block] {
			t.Errorf("%s ran %d times at size %d, and %d times at size %d", block, small[block], size, times, factor*size)
		}
	}
}

func count(t *testing.T, program string, size int) map[string]int {
	t.Helper()
	profile := filepath.Join(t.TempDir(), "counts")
	play := exec.Command(program, "-test.run=^"+t.Name()+"$", "-test.coverprofile="+profile)
	play.Env = append(os.Environ(), sizeVariable+"="+strconv.Itoa(size))
	run(t, play)
	text, err := os.ReadFile(profile)
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for line := range strings.Lines(string(text)) {
		// Each line but the first has a block, its statements and its count.
		if fields := strings.Fields(line); len(fields) == 3 {
			if counts[fields[0]], err = strconv.Atoi(fields[2]); err != nil {
				t.Fatal(err)
			}
		}
	}
	return counts
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}
