package node

import "runtime/debug"

// version is set by the linker in a packaged build.
var version string

// Version is this build's.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
