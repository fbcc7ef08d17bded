package roles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMovePrintsEveryFlagThatReachesTheStore(t *testing.T) {
	store := storeFlags{location: "s3://spur", endpoints: []string{"http://host1:3900"}, region: "north", role: true}
	require.Equal(t, "--store 's3://spur' --s3-endpoints 'http://host1:3900' --s3-region 'north' --s3-role", store.shellWords())
}
