package ondisk

import (
	"testing"

	"lodestar/internal/disk/files/filestest"
)

func TestMain(m *testing.M) { filestest.Main(m) }
