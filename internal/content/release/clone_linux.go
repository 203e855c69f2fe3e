package release

import "golang.org/x/sys/unix"

func cloneFile(to, from int) error { return unix.IoctlFileClone(to, from) }
