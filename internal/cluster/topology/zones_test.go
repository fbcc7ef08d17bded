package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A process counts as down unless it finds a gateway within two changes.
func TestAProcessTriesAtMostTwoGatewaysOfALostZone(t *testing.T) {
	shape := New(dealt())
	for zones := 2; zones <= 4; zones++ {
		for each := 1; each <= 16; each++ {
			for _, format := range []string{"10.0.%[1]d.%02[2]d/%[1]d", "10.0.%02[2]d.%[1]d/%[1]d"} {
				var gateways []string
				for i := range zones * each {
					gateways = append(gateways, fmt.Sprintf(format, i%zones, i/zones))
				}
				slices.Sort(gateways)
				for process := 0; process < 1000; process += 7 {
					order := shape.Briefing(fmt.Sprint(process), zoneless(gateways)).Feeders
					isElsewhere := func(address string) bool { return address[len(address)-1] != order[0][len(address)-1] }
					require.LessOrEqual(t, slices.IndexFunc(order, isElsewhere), 2, order)
				}
			}
		}
	}
}
