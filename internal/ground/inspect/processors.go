package inspect

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
)

// Processors notes the architectures that an app's image or programs are not built for. It is no fault:
// those machines may emulate another, or have been replaced since they reported.
func Processors(app spec.App, manifest *release.Manifest, chunks release.Source, architectures []string) (note string) {
	for _, lack := range lacks(app, manifest, chunks) {
		unfit := slices.DeleteFunc(slices.Clone(architectures), func(name string) bool { return lack.foreign&spec.ArchitectureNamed(name) == 0 })
		cause := fmt.Sprintf("%s for linux/%s", lack.cause, strings.Join(unfit, " or linux/"))
		switch someFit := len(unfit) < len(architectures); {
		case len(unfit) == 0:
		case someFit && len(app.Machines) > 0:
			return cause + ", so spec.machines must pick none of those machines."
		case someFit && app.Replicas != spec.All:
			return cause + ", and will fail on those machines. A cluster picks them last."
		default:
			return cause + ", and will fail on those machines."
		}
	}
	return ""
}

// Foreign are all the architectures that an app's image, or one of its programs, is not built for.
func Foreign(app spec.App, manifest *release.Manifest, chunks release.Source) (foreign spec.Architectures) {
	for _, lack := range lacks(app, manifest, chunks) {
		foreign |= lack.foreign
	}
	return foreign
}

// lack has the architectures that one image or program is not built for.
type lack struct {
	cause   string
	foreign spec.Architectures
}

func lacks(app spec.App, manifest *release.Manifest, chunks release.Source) (found []lack) {
	add := func(cause string, runsOn func(string) bool) {
		next := lack{cause: cause}
		for _, name := range slices.DeleteFunc(slices.Clone(spec.ArchitectureNames), runsOn) {
			next.foreign |= spec.ArchitectureNamed(name)
		}
		found = append(found, next)
	}
	switch app.Runtime {
	case spec.Container:
		if images, err := image.Read(filetree.Release(manifest, chunks)); err == nil {
			add("The image has no build", func(architecture string) bool {
				_, err := image.Only(images, architecture)
				return err == nil
			})
		}
	case spec.Process:
		for _, command := range [][]string{app.Command, app.Hooks.BeforeRollout, app.Health.Exec, app.Restore.Command} {
			if target, known := targetOf(command, manifest, chunks); known {
				add(fmt.Sprintf("%s is built for %s, not", command[0], target), func(architecture string) bool {
					return architecture == target || architecture == widerThan[target]
				})
			}
		}
	}
	return found
}

var elfMachines = map[elf.Machine]string{
	elf.EM_X86_64: "amd64", elf.EM_AARCH64: "arm64", elf.EM_ARM: "arm", elf.EM_RISCV: "riscv64",
	elf.EM_PPC64: "ppc64le", elf.EM_S390: "s390x", elf.EM_386: "386", elf.EM_LOONGARCH: "loong64",
}

// widerThan has the processors that also run 32-bit programs.
var widerThan = map[string]string{"386": "amd64", "arm": "arm64"}

// targetOf names the architecture, or the other system, that a command's program is built for, if the release has it.
func targetOf(command []string, manifest *release.Manifest, chunks release.Source) (target string, known bool) {
	if len(command) == 0 || !strings.Contains(command[0], "/") {
		return "", false
	}
	entry, found, _ := follow(manifest, command[0])
	if !found || len(entry.Chunks) == 0 {
		return "", false
	}
	const machineAt = 18
	switch start, err := chunks.Append(nil, entry.Chunks[0]); {
	case err != nil || len(start) < machineAt+2:
	case bytes.HasPrefix(start, []byte("\xcf\xfa\xed\xfe")):
		return "macOS", true
	case bytes.HasPrefix(start, []byte("MZ\x90\x00")):
		return "Windows", true
	case bytes.HasPrefix(start, []byte(elf.ELFMAG)):
		var order binary.ByteOrder = binary.LittleEndian
		if elf.Data(start[elf.EI_DATA]) == elf.ELFDATA2MSB {
			order = binary.BigEndian
		}
		target, known = elfMachines[elf.Machine(order.Uint16(start[machineAt:]))]
	}
	return target, known
}
