package scope

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyACursorFromBeforeTheUpgradeNeedsNoSignature(t *testing.T) {
	catalog := &Sources{Meta: &wire.Meta{SignedCursorsFrom: 10}}
	before, after := &viewpoint{catalog: catalog, content: 9, access: 20}, &viewpoint{catalog: catalog, content: 10, access: 20}
	unsigned := &wire.BeginRequest{RankedAt: 9}
	require.EqualValues(t, 9, before.firstPageEpoch(unsigned))
	require.EqualValues(t, 20, after.firstPageEpoch(unsigned))
	require.EqualValues(t, 20, before.firstPageEpoch(&wire.BeginRequest{}))
}
