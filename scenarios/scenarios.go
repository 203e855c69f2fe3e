// Package scenarios builds the lab's standard scenarios into the binary.
package scenarios

import "embed"

// Files has one directory for each scenario.
//
//go:embed */*
var Files embed.FS
