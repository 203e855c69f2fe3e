//go:build !linux

package files

import "os"

func punch(*os.File, int64, int64) {}
