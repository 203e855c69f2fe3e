package main

import (
	"regexp"
	"strconv"
	"testing"

	"lodestar/internal/runtime/shim"
)

// Go initialises whichever ready package sorts first. So if a shim imports one such as regexp,
// runtime/debug or net/url, most of the program goes before it, and every instance pays 2 MB.
func TestAShimBeginsBeforeMostOfTheProgramIsInitialised(t *testing.T) {
	cmd := shim.Command("test")
	cmd.Env = append(cmd.Env, "GODEBUG=inittrace=1")
	trace, err := cmd.CombinedOutput()
	allocated := 0
	for _, line := range regexp.MustCompile(`(\d+) bytes`).FindAllSubmatch(trace, -1) {
		bytes, _ := strconv.Atoi(string(line[1]))
		allocated += bytes
	}
	if err != nil || allocated == 0 || allocated > 500_000 {
		t.Fatalf("%d bytes were allocated first: %v\n%s", allocated, err, trace)
	}
}
