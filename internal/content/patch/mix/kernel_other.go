//go:build !amd64 && !arm64

package mix

const vectorized = false

func gather(k *kernel) uint32                   { return k.gatherInGo() }
func blend(k *kernel) float32                   { return k.blendInGo() }
func train(k *kernel, bit uint32, step float32) { k.learnInGo(bit, step) }
