package catalog

import (
	"sync"

	"github.com/spur-search/spur/internal/wire"
)

// knownGateways remembers what each gateway last said of itself. It is safe for concurrent use.
type knownGateways struct {
	mu        sync.Mutex
	byAddress map[string]knownGateway
}

type knownGateway struct {
	release *wire.Release
	zone    string
}

// note takes a gateway's report, and the addresses of all the gateways that the leader still hears. It returns their zones.
func (g *knownGateways) note(report *wire.Reports, heard []string) (zones []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.byAddress) != len(heard) {
		stillHeard := make(map[string]knownGateway, len(heard))
		for _, address := range heard {
			stillHeard[address] = g.byAddress[address]
		}
		g.byAddress = stillHeard
	}
	if report.Feeder != "" {
		g.byAddress[report.Feeder] = knownGateway{report.Release, report.Zone}
	}
	zones = make([]string, len(heard))
	for i, address := range heard {
		zones[i] = g.byAddress[address].zone
	}
	return zones
}

// releases returns the releases of some gateways.
func (g *knownGateways) releases(addresses []string) map[string]*wire.Release {
	g.mu.Lock()
	defer g.mu.Unlock()
	releases := map[string]*wire.Release{}
	for _, address := range addresses {
		releases[address] = g.byAddress[address].release
	}
	return releases
}
