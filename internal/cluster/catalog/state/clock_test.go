package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

// writeAt is write, by a leader whose wall clock shows stamp, some time after the entry before. It moves the horizon.
func (h *history) writeAt(stamp time.Time, elapsed time.Duration, commands ...*wire.Command) {
	last := h.Meta().Epoch
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, last, "at", i)
	}
	h.apply(h.Position().Next(encoded(&wire.Batch{
		Format: Format, TimeMs: stamp.UnixMilli(), ElapsedUs: uint64(elapsed.Microseconds()), Visible: last + 1, SnapshotHorizon: last, Commands: commands,
	})))
}

func TestAWrongClockDeletesNoLiveToken(t *testing.T) {
	for name, wrong := range map[string]time.Time{"ahead": dawn.AddDate(1, 0, 0), "behind": dawn.AddDate(-20, 0, 0)} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			live := addToken("hash", "ann")
			live.GetAddToken().LifeMs = (150 * time.Minute).Milliseconds()
			h.write(&wire.Batch{}, live, addToken("spent", "ann"))
			for range 120 {
				h.writeAt(wrong, time.Minute)
			}
			h.writeAt(dawn, time.Second)
			_, err := h.search(&wire.Credentials{TokenHash: []byte("hash")}, "needle", dawn)
			require.NoError(t, err)
			_, err = h.search(&wire.Credentials{TokenHash: []byte("spent")}, "needle", dawn)
			require.True(t, api.HasCode(err, api.CodeUnauthenticated), "a clock that is set back revives no token")
			require.Equal(t, 2, h.rowsIn(rows.TableToken))

			// It is still deleted in the end.
			for hour := range 28 {
				h.writeAt(dawn.Add(time.Duration(hour)*time.Hour), time.Hour)
			}
			require.Zero(t, h.rowsIn(rows.TableToken))
		})
	}
}

func TestAClockThatIsWrongForDaysDeletesNoLiveToken(t *testing.T) {
	const wrongFor, life = 100, 101 * time.Hour
	ahead := dawn.AddDate(1, 0, 0)
	for name, madeAt := range map[string]time.Time{"made before": dawn, "made meanwhile": ahead} {
		t.Run(name, func(t *testing.T) {
			h, add := newHistory(t), addToken("hash", "ann")
			add.GetAddToken().ExpiresMs, add.GetAddToken().LifeMs = dawn.Add(life).UnixMilli(), life.Milliseconds()
			h.writeAt(madeAt, 0, add)
			for range wrongFor {
				h.writeAt(ahead, time.Hour)
			}
			righted := dawn.Add(wrongFor * time.Hour)
			h.writeAt(righted, time.Second)
			_, err := h.search(&wire.Credentials{TokenHash: []byte("hash")}, "needle", righted)
			require.NoError(t, err)
		})
	}
}

func TestAnOutageDelaysNoLaterTokensDeletion(t *testing.T) {
	h, add := newHistory(t), addToken("hash", "ann")
	back := dawn.AddDate(1, 0, 0)
	add.GetAddToken().ExpiresMs = back.Add(time.Hour).UnixMilli()
	h.writeAt(back, 0, add)
	for hour := range 28 {
		h.writeAt(back.Add(time.Duration(hour)*time.Hour), time.Hour)
	}
	require.Zero(t, h.rowsIn(rows.TableToken))
}

func TestLagOutlivesARestartWhateverTheLeadersClockSaid(t *testing.T) {
	const waited = 90 * time.Second
	for name, c := range map[string]struct{ ahead, logged, atLeast time.Duration }{
		"a little ahead":                   {85 * time.Second, waited, waited},
		"far ahead":                        {time.Hour, waited, waited},
		"far ahead, and no entry followed": {time.Hour, 0, fold.LagThreshold},
		"right, and no entry followed":     {0, 0, waited},
	} {
		t.Run(name, func(t *testing.T) {
			dir, accepted := t.TempDir(), time.Now().Add(c.ahead-waited)
			h := openAt(t, dir)
			h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
			h.writeAt(accepted, time.Hour, &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "c1"}}}})
			h.writeAt(accepted.Add(c.logged), c.logged)
			require.NoError(t, h.Close())

			resp, err := openAt(t, dir).search(&wire.Credentials{Admin: true}, "needle", time.Now().Add(time.Millisecond))
			require.NoError(t, err)
			require.Len(t, resp.Lag.Behind, 1)
			require.GreaterOrEqual(t, resp.Lag.Behind[0].Seconds, c.atLeast.Seconds())
			require.Less(t, resp.Lag.Behind[0].Seconds, time.Hour.Seconds())
		})
	}
}

func TestATokenGets401OnlyIfTheGatewaysClockAgreesThatItHasExpired(t *testing.T) {
	h, add := newHistory(t), addToken("hash", "ann")
	expiry := dawn.Add(time.Hour)
	add.GetAddToken().ExpiresMs = expiry.UnixMilli()
	h.writeAt(dawn, 0, add)
	for atGateway, code := range map[time.Time]string{dawn: api.CodeUnavailable, expiry.Add(-time.Minute): api.CodeUnauthenticated, expiry: api.CodeUnauthenticated} {
		_, err := h.search(&wire.Credentials{TokenHash: []byte("hash"), NowMs: atGateway.UnixMilli()}, "needle", expiry)
		require.True(t, api.HasCode(err, code), "%v at %v", err, atGateway)
	}
	h.view(func(v *View) {
		owners := v.Identity.Identify(&wire.IdentifyRequest{TokenHashes: [][]byte{[]byte("hash"), []byte("made up")}}, expiry).Owners
		require.Equal(t, []bool{false, true, false}, []bool{owners[0].Live, owners[0].Unsure, owners[1].Unsure})
	})
}

func TestALiveTokenGetsNo401ThoughBothClocksAreAhead(t *testing.T) {
	knownbug.Expect(t, "a live token gets 401 while the clocks of its gateway and its catalog are both ahead", "the token got 401")
	h, add := newHistory(t), addToken("hash", "ann")
	add.GetAddToken().ExpiresMs = dawn.Add(time.Hour).UnixMilli()
	h.writeAt(dawn, 0, add)
	ahead := dawn.AddDate(0, 0, 1)
	_, err := h.search(&wire.Credentials{TokenHash: []byte("hash"), NowMs: ahead.UnixMilli()}, "needle", ahead)
	require.False(t, api.HasCode(err, api.CodeUnauthenticated), "the token got 401")
}
