package ingest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

func vendored(line api.PushLine) api.PushLine {
	line.Attributes.Vendored = new(true)
	return line
}

func inLanguage(language string, line api.PushLine) api.PushLine {
	line.Attributes.Language = language
	return line
}

func TestAttributesChangeByIDThoughNoShardHasTheContent(t *testing.T) {
	// The large tree is probed, and the small one swept.
	for _, others := range []int{0, 4000} {
		c := newCluster(t)
		c.shardsDown = true
		rest := append(bulk("v", others, 1), inLanguage("go", inline("b", "2")))
		c.must(full("c1"), append(rest, inline("a", "1"))...)

		c.must(change("c1", "c2"), vendored(reference("a", "1")))
		require.Equal(t, 2, c.ops)
		c.must(change("c2", "c3"), inLanguage("go", reference("a", "1")), reference("copy", "1"))
		c.must(full("c4"), append(rest, reference("a", "1"))...)
		require.Equal(t, 3, c.ops)

		for name, lines := range map[string][]api.PushLine{
			"another path's content": {vendored(reference("a", "2"))},
			"at another path":        {vendored(reference("c", "1"))},
			"moved":                  {{Path: "a", Delete: true}, vendored(reference("c", "1"))},
			"copied before its line": {reference("c", "1"), vendored(reference("a", "1"))},
		} {
			require.Equal(t, api.CodeMissingBlobs, c.push(change("c4", "c5"), lines...), name)
		}
	}
}

func TestAChangeOfAttributesNeedsContentThatADamagedRepositoryHasLost(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"), inline("lost", "2"))
	c.damaged = true
	c.must(change("c1", "c2"), vendored(reference("a", "1")))
	for _, repo := range c.repos {
		delete(repo.files, "lost")
	}
	require.Equal(t, api.CodeMissingBlobs, c.push(change("c2", "c3"), vendored(reference("lost", "2"))))
}

func TestADamagedRepositorysSoundFileChangesItsAttributesByIDWithNoShardUp(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("lost", "1"))
	c.damaged, c.shardsDown = true, true
	c.must(change("c1", "c2"), inline("sound", "2"))
	c.must(change("c2", "c3"), vendored(reference("sound", "2")))
}

func TestAChangeOfAttributesWaitsWhileTheStoreMayLackItsContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, repair := time.Now(), limits.PushQueueTime/2
		r := New(Config{Blobs: repairingShards{began.Add(repair)}}).newReferences(Sender{}, wire.Point{Epoch: 1})
		r.note(t.Context(), file{Entry: tree.Entry{Blob: idOf("1")}, reference: true, sameBlob: true}, false)
		require.NoError(t, r.finish(t.Context()))
		require.Equal(t, repair, time.Since(began))
	})
}

func TestACollisionOfFingerprintsPassesNoContentOffAsStored(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"))
	before, err := c.getRepo(t.Context(), "o/r")
	require.NoError(t, err)
	p, err := c.newPush(Sender{}, new(change("c1", "c2")), before)
	require.NoError(t, err)
	p.old.sweep, p.out = true, c.newOutput(t.Context(), before)
	defer p.out.close()
	require.NoError(t, p.old.prepare(t.Context()))

	work := &parsed{done: make(chan struct{}), files: make([]file, 1)}
	close(work.done)
	require.NoError(t, work.files[0].parse([]byte(`{"path": "a", "blob": "`+idOf("never").String()+`", "attributes": {"test": true}}`)))
	p.old.fingerprints = append(p.old.fingerprints, newFingerprint(p.old.hash(work.files[0].Entry), 0))
	slices.SortFunc(p.old.fingerprints, fingerprint.compare)
	require.NoError(t, p.old.markUnchanged(t.Context(), work.files))
	require.NoError(t, p.take(t.Context(), work))
	_, err = p.removeOld(t.Context())
	require.ErrorContains(t, err, "the same fingerprint")
}
