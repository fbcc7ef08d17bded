package roles

import (
	"math"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestAMachinesShardProcessesShareItsZoneAndItsWeight(t *testing.T) {
	m := &machine{host: "host1", shardProcesses: 4, place: placeFlags{zone: "east", weight: 10}}
	f := &family{flags: pflag.NewFlagSet("", pflag.ContinueOnError)}
	m.plan(f)
	require.Len(t, f.children, 4)
	for _, child := range f.children {
		require.Equal(t, "east", child.Zone)
		require.Contains(t, strings.Join(child.Args, " "), "--zone east --weight 2.5")
	}
}

func TestABadZoneOrWeightIsRefused(t *testing.T) {
	for _, bad := range []placeFlags{{zone: "a\nb"}, {weight: -1}, {weight: math.NaN()}, {weight: math.Inf(1)}} {
		require.Error(t, bad.validate(), bad)
	}
	require.ErrorContains(t, (&machine{host: "host1", place: placeFlags{weight: 2}}).validate(), "--weight has no effect")
}
