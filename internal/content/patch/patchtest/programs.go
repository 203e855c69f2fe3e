package patchtest

import (
	"fmt"
	"testing"
)

// Programs name the small executables that have tables about their code: a C++
// library, and the first functions of Go's runtime, which package derive's test cuts out.
var Programs = []string{"throwing", "go-amd64-", "go-arm64-"}

// Program returns version 1 or 2 of one of Programs.
func Program(t testing.TB, name string, version int) []byte {
	program, err := libraries.ReadFile(fmt.Sprintf("testdata/%s%d.so", name, version))
	Must(t, err)
	return program
}
