//go:build amd64 || arm64

package mix

//go:noescape
func gather(k *kernel) uint32

//go:noescape
func blend(k *kernel) float32

//go:noescape
func train(k *kernel, bit uint32, step float32)
