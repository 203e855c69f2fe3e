//go:build !linux

package footprint

// Memory takes an operator's computer for a small one. Work that needs more goes to the disk.
func Memory() int64 { return 4 << 30 }
