package image

import (
	"errors"
	"io/fs"
)

// Only a node unpacks an image, and none runs on Windows.

func makePipe(string) error { return errors.ErrUnsupported }

func hasOneName(fs.FileInfo) bool { return false }
