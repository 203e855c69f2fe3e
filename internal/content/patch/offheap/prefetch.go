package offheap

import "unsafe"

// Prefetch starts to bring a value into the cache, and does not wait for it.
func Prefetch[T any](value *T) { prefetch(unsafe.Pointer(value)) }

// PrefetchEach is Prefetch for many addresses. It asks for the second level of the cache, which can wait for more lines at once.
func PrefetchEach(addresses []uintptr) { prefetchEach(addresses) }
