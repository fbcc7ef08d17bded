package roles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARecoveryWaitsForEveryHostOfTheLastRunWhateverItsFlagsSay(t *testing.T) {
	for name, r := range map[string]recovering{
		"only etcd's hosts":       {etcdHosts: etcdHosts{{host: "a"}}},
		"only the catalogs'":      {catalogHosts: []string{"a"}},
		"those of the next start": {host: "a", catalogHosts: []string{"a", "b"}, etcdHosts: etcdHosts{{host: "a"}}},
	} {
		lastRun := roll{Host: "a", Hosts: []string{"a", "b", "c"}}
		r.machines = lastRun
		require.NoError(t, r.settleMachines(), name)
		require.Equal(t, lastRun, r.machines, name)
	}
}

// Release 5d20ddae noted no hosts.
func TestARecoveryTakesNoListOfEtcdsHostsForThatOfTheCatalogs(t *testing.T) {
	r := recovering{clusterStore: clusterStore{ofMachine: true}, host: "a", etcdHosts: etcdHosts{{host: "a"}}}
	require.ErrorContains(t, r.settleMachines(), "give --host, --catalog-hosts")
}
