//go:build integration

package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func TestTheFirstReleasesOwnStoreCanBeAdopted(t *testing.T) {
	c := unpack(t, released[0], nil)
	adopted := harness.Run(t, "", "adopt-store", "--data", c.Dir, "--accept-loss")
	require.Zero(t, adopted.ExitCode, adopted.Stderr)
	c.Start()
	awaitUpgrade(t, c)
	check(t, c)
}
