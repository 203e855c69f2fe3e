package inspect_test

import (
	"errors"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/spec"
)

func TestAProgramForAnotherProcessorIsNamed(t *testing.T) {
	elf := func(machine string) string { return "\x7fELF\x02\x01" + strings.Repeat("\x00", 12) + machine + "\x00" }
	run := []string{"./run"}
	for _, c := range []struct {
		program, machines string
		app               spec.App
		want              string
	}{
		{elf("\xb7"), "amd64", spec.App{Command: run}, "./run is built for arm64, not for linux/amd64, and will fail"},
		{elf("\xb7"), "amd64 arm64", spec.App{Command: []string{"sh"}, Hooks: spec.Hooks{BeforeRollout: run}}, "not for linux/amd64, and will fail"},
		{elf("\x3e"), "amd64 arm64", spec.App{Command: run, Machines: map[string]string{"cpu": "x86"}}, "linux/arm64, so spec.machines"},
		{"\xcf\xfa\xed\xfe" + elf(""), "arm64", spec.App{Command: run}, "macOS"},
		{elf("\xb7"), "arm64", spec.App{Command: run}, ""},
		{elf("\xb7"), "", spec.App{Command: run}, ""},
		{elf("\x03"), "amd64", spec.App{Command: run}, ""},
		{"#!/bin/sh\nexec sleep 9999\n", "amd64", spec.App{Command: run}, ""},
	} {
		var store releasetest.Memory
		chunks, splitErr := release.Split([]byte(c.program), &store)
		manifest, err := release.OfFiles(map[string][]release.Chunk{"run": chunks})
		if err := errors.Join(splitErr, err); err != nil {
			t.Fatal(err)
		}
		c.app.Runtime = spec.Process
		if note := inspect.Processors(c.app, manifest, &store, strings.Fields(c.machines)); !strings.Contains(note, c.want) || (note == "") != (c.want == "") {
			t.Errorf("on %q, got %q and not %q", c.machines, note, c.want)
		}
	}
}
