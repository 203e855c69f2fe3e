//go:build !linux

package pace

import "os"

func writeOut(file *os.File, _, _ int64) error { return file.Sync() }
