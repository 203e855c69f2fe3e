package kube

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Storage is how many bytes a claim asks for, or 0 if it does not say.
func Storage(claim Object) float64 {
	text, scale := fmt.Sprint(claim.Get("spec", "resources", "requests", "storage")), 1.0
	for i, prefix := range "KMGTPE" {
		if number, ok := strings.CutSuffix(text, string(prefix)+"i"); ok {
			text, scale = number, math.Pow(1024, float64(i+1))
		}
	}
	for i, prefix := range "m kMGTPE" {
		if number, ok := strings.CutSuffix(text, string(prefix)); ok {
			text, scale = number, math.Pow(1000, float64(i-1))
		}
	}
	number, _ := strconv.ParseFloat(text, 64)
	return number * scale
}
