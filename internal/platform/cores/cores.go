// Package cores says how many processors a process has for heavy work.
package cores

import "runtime"

// Count is how many goroutines can work at once.
func Count() int { return runtime.GOMAXPROCS(0) }
