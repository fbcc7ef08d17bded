package roles

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestTheCountersOfUpkeepExistBeforeTheFirstFailure(t *testing.T) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	var names []string
	for _, family := range families {
		names = append(names, family.GetName())
	}
	require.Subset(t, names, []string{"spur_catalog_upkeep_failures_total", "spur_shard_upkeep_failures_total"})
}
