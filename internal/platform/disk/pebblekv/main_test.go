package pebblekv

import (
	"testing"

	"lodestar/internal/platform/disk/files/filestest"
)

func TestMain(m *testing.M) { filestest.Main(m) }
