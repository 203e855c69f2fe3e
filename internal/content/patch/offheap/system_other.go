//go:build !linux

package offheap

import "os"

func useHugePages([]byte) {}

func reserve(file *os.File, size int64) error { return file.Truncate(size) }

func mappedFileBytes() int { return 0 }
