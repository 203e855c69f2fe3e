package container

import (
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/protocol/spec"
)

func TestAContainersExitNeedNotSyncTheDisk(t *testing.T) {
	r := newRig(t)
	r.prints(r.image(oci.ImageConfig{}), spec.App{}, "grep ' / overlay ' /proc/mounts | grep -o volatile", "volatile")
}
