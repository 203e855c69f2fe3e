package offheap

import "unsafe"

// Prefetch starts to bring a value into the cache, and does not wait for it.
func Prefetch[T any](value *T) { prefetch(unsafe.Pointer(value)) }
