//go:build !linux

package release

import "errors"

func cloneFile(_, _ int) error { return errors.ErrUnsupported }

func hasWriter(string) bool { return false }

func capabilityOf(string) []byte { return nil }
