package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestARefillIsNoLag(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"))
	lost := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	h.write(&wire.Batch{Publish: []uint64{lost.Seq}, LostPushes: []*wire.LostPush{lost}})
	snapshot := h.begin("u", "word", 0).View.ContentEpoch
	behind := func() (repos uint32) {
		h.view(func(v *View) {
			repos = v.newScope(caller{admin: true}, snapshot, v.meta.Visible).lag(time.Now().Add(time.Minute)).Repos
		})
		return repos
	}

	refill := h.pushBundle("o/r", &wire.Commit{Id: "c1", RefillOf: 1})
	require.Zero(t, behind())
	h.publish(refill.Seq)
	require.Zero(t, behind())

	next := h.pushBundle("o/r", &wire.Commit{Id: "c2"})
	require.EqualValues(t, 1, behind())
	h.publish(next.Seq)
	require.EqualValues(t, 1, behind())
}
