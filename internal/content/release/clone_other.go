//go:build !linux

package release

import "errors"

func cloneFile(_, _ int) error { return errors.ErrUnsupported }
