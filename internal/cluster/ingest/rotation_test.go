package ingest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewOwnerPassesAFloodsOwnersButNeverStarvesThem(t *testing.T) {
	const owners = 300
	var line rotation
	flood, person := &request{amount: 1}, &request{amount: 2}
	for i := range 5 * owners {
		line.add(flood, fmt.Sprint("flooded", i%owners))
	}
	for range 2 * owners {
		line.next()
	}
	served := map[*request]int{}
	for i := range 2 * (newcomersPerTurn + 1) {
		line.add(person, fmt.Sprint("person", i))
		served[line.next()]++
	}
	require.Equal(t, []int{2 * newcomersPerTurn, 2}, []int{served[person], served[flood]})
}
