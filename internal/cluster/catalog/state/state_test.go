package state

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

var dawn = time.Unix(1e9, 0)

// history is a State whose entries are visible at once.
type history struct {
	*State
	t testing.TB
	// payloads holds those of the entries that it has applied.
	payloads [][]byte
}

func openAt(t testing.TB, dir string) *history { return openOn(t, vfs.Default, dir) }

func openOn(t testing.TB, fs vfs.FS, dir string) *history {
	s, err := Open(fs, dir)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return &history{State: s, t: t}
}

func newHistory(t testing.TB) *history {
	h := openAt(t, t.TempDir())
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 16, Replicas: 1}})
	return h
}

func (h *history) write(batch *wire.Batch, commands ...*wire.Command) {
	epoch := h.Meta().Epoch + 1
	for i, cmd := range commands {
		cmd.Id = fmt.Append(nil, epoch, i)
	}
	batch.Format, batch.TimeMs, batch.Visible, batch.Commands = Format, dawn.UnixMilli(), epoch, commands
	h.apply(h.Position().Next(encoded(batch)))
}

func (h *history) apply(entry log.Entry) {
	h.payloads = append(h.payloads, entry.Payload)
	results, err := h.Apply(entry, func(stamp time.Time) time.Time { return stamp })
	require.NoError(h.t, err)
	for _, result := range results {
		require.Nil(h.t, result.Refusal)
	}
}

func (h *history) search(who *wire.Credentials, text string, at time.Time) (resp *wire.BeginResponse, err error) {
	q, err := query.Parse(text)
	require.NoError(h.t, err)
	err = h.Read(func(v *View) error {
		resp, err = v.Search.Begin(&wire.BeginRequest{Credentials: who, Query: text}, q, at)
		return err
	})
	return resp, err
}

func (h *history) canRead(user, repo string) bool {
	resp, err := h.search(&wire.Credentials{User: user}, "repo:"+repo, dawn)
	require.NoError(h.t, err)
	return len(resp.Named) == 1
}

func setReaders(name string, principals ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: name, Create: true, Readers: &wire.Readers{Principals: principals}}}}
}

func addToken(hash, user string) *wire.Command {
	token := &wire.AddToken{Hash: []byte(hash), User: user, ExpiresMs: dawn.Add(time.Hour).UnixMilli(), LifeMs: time.Hour.Milliseconds()}
	return &wire.Command{Kind: &wire.Command_AddToken{AddToken: token}}
}

func TestSlowReadKeepsItsEpochAndLeavesNothingStaleBehind(t *testing.T) {
	h := newHistory(t)
	require.NoError(t, h.Read(func(v *View) error {
		h.write(&wire.Batch{}, setReaders("o/a", "user:u"))
		require.Nil(t, v.Repos.Named("o/a"))
		require.True(t, v.lists.Naming("user:u").IsEmpty())
		return nil
	}))
	require.True(t, h.canRead("u", "o/a"))
}

func TestCachedListsFollowGrantsAndRevocations(t *testing.T) {
	h := newHistory(t)
	for _, user := range []string{"u", "v", "v", "u"} {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch}, setReaders("o/a", "user:"+user))
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
		require.Equal(t, []bool{user == "u", user == "v"}, []bool{h.canRead("u", "o/a"), h.canRead("v", "o/a")})
	}
	require.NoError(t, h.Read(func(v *View) error {
		require.True(t, v.lists.Naming("user:v").IsEmpty(), "a list that nothing uses is dropped")
		return nil
	}))
}

func TestTokenEndsByExpiryOrRevocation(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, addToken("a", "u"), addToken("b", "u"), addToken("c", "v"))
	valid := func(at time.Time) (hashes string) {
		for _, hash := range []string{"a", "b", "c"} {
			if _, err := h.search(&wire.Credentials{TokenHash: []byte(hash)}, "needle", at); !api.HasCode(err, api.CodeUnauthenticated) {
				hashes += hash
			}
		}
		return hashes
	}
	require.Equal(t, []string{"abc", ""}, []string{valid(dawn), valid(dawn.Add(time.Hour))})
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{User: "u"}}})
	require.Equal(t, "c", valid(dawn))
}

func TestChangesAreListedOnlyAsFarBackAsTheyAreKept(t *testing.T) {
	h := newHistory(t)
	var commands []*wire.Command
	for i := range repos.KeptChanges {
		commands = append(commands, setReaders(fmt.Sprint("o/", i)))
	}
	h.write(&wire.Batch{}, commands...)
	h.write(&wire.Batch{}, setReaders("o/6"))
	require.NoError(t, h.Read(func(v *View) error {
		for after, want := range map[uint64][]any{1: {[]uint32(nil), false}, 2: {[]uint32{7}, true}, 3: {[]uint32(nil), true}, 4: {[]uint32(nil), false}} {
			repos, ok := v.Repos.ChangedAfter(after)
			require.Equal(t, want, []any{repos, ok}, "after %d", after)
		}
		return nil
	}))
}

func TestVerifyFindsDamageInNewTablesOnly(t *testing.T) {
	h, dir := newHistory(t), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, h.db.Flush())
	epoch, files, err := h.Snapshot(dir)
	require.NoError(t, err)
	uploaded, err := (&checkpoint.Uploader{Store: memstore.New()}).Upload(t.Context(), "example", 1, epoch, dir, files, nil)
	require.NoError(t, err)
	require.NoError(t, h.Verify(dir, uploaded, nil))

	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	table, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer table.Close()
	_, err = io.WriteString(table, "spoilt")
	require.NoError(t, err)
	require.ErrorIs(t, h.Verify(dir, uploaded, nil), ErrDamaged)
	require.NoError(t, h.Verify(dir, uploaded, uploaded))
}

func TestDamagedAnchorIsAnError(t *testing.T) {
	anchor, err := EncodeAnchor(nil, &wire.Checkpoint{Id: "checkpoint"})
	require.NoError(t, err)
	anchor[len(anchor)-6] ^= 1
	_, err = DecodeAnchor(anchor)
	require.ErrorIs(t, err, log.ErrDamaged)
}

func TestASessionEndsWithItsTokenOrWhenThereAreTooMany(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, addToken("parent", "u"))
	for i := range limits.Sessions + 1 {
		session := &wire.AddToken{Hash: fmt.Append(nil, "session", i), User: "u", Parent: []byte("parent"), ExpiresMs: dawn.Add(24 * time.Hour).UnixMilli()}
		h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_AddToken{AddToken: session}})
	}
	works := func(hash string, at time.Time) bool {
		_, err := h.search(&wire.Credentials{TokenHash: []byte(hash)}, "needle", at)
		return err == nil
	}
	require.False(t, works("session0", dawn))
	require.True(t, works("session1", dawn))
	require.False(t, works("session1", dawn.Add(time.Hour)))

	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{Hash: []byte("parent")}}})
	h.view(func(v *View) {
		for _, table := range []byte{rows.TableToken, rows.TableUserToken, rows.TableExpiry, rows.TableSession} {
			require.True(t, v.rows.HoldsOnly(rows.In(table), rows.In(table).End()), "table %c", table)
		}
	})
}

// The admin token has no row and never expires, so only the session's own time can end it.
func TestTheAdminsSessionExpires(t *testing.T) {
	h := newHistory(t)
	ends := dawn.Add(time.Hour)
	session := &wire.AddToken{Hash: []byte("session"), Parent: []byte("admin"), ExpiresMs: ends.UnixMilli()}
	h.write(&wire.Batch{}, &wire.Command{Kind: &wire.Command_AddToken{AddToken: session}})
	_, err := h.search(&wire.Credentials{TokenHash: session.Hash}, "needle", ends.Add(-time.Second))
	require.NoError(t, err)
	_, err = h.search(&wire.Credentials{TokenHash: session.Hash}, "needle", ends)
	require.True(t, api.HasCode(err, api.CodeUnauthenticated), err)
}
