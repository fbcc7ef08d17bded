package ingest

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// pushWithToken returns the outcome of a push by a token that can only push, and how many blobs it lists as missing.
func (c *cluster) pushWithToken(header api.PushHeader, lines ...api.PushLine) (result string, missing int) {
	_, err := c.Push(c.t.Context(), Sender{Owners: Owners{"o"}}, body(header, lines...), "", false)
	if refusal := new(api.Error); api.HasCode(err, api.CodeMissingBlobs) {
		require.ErrorAs(c.t, err, &refusal)
		missing = len(refusal.Blobs)
	}
	return outcome(err), missing
}

func TestAPushTokenIsAnsweredAlikeForARightGuessAndAWrongOne(t *testing.T) {
	type try struct {
		header api.PushHeader
		lines  []api.PushLine
	}
	for name, guessing := range map[string]func(guess string) try{
		"by id": func(guess string) try { return try{change("c1", "c2"), []api.PushLine{reference("env", guess)}} },
		"by id, with other attributes": func(guess string) try {
			return try{change("c1", "c2"), []api.PushLine{vendored(reference("env", guess))}}
		},
		"by id, beside a missing blob": func(guess string) try {
			return try{change("c1", "c2"), []api.PushLine{reference("env", guess), reference("x", "absent")}}
		},
		"by id, in a full push": func(guess string) try { return try{full("c2"), []api.PushLine{reference("env", guess)}} },
		"by id, under the same commit": func(guess string) try {
			return try{change("c1", "c1"), []api.PushLine{reference("env", guess)}}
		},
		"by id, in a full push of the same commit": func(guess string) try {
			return try{full("c1"), []api.PushLine{reference("env", guess), inline("other", "known")}}
		},
		"by content, under the same commit": func(guess string) try {
			return try{change("c1", "c1"), []api.PushLine{inline("env", guess)}}
		},
		"by a path, under the same commit": func(guess string) try {
			return try{change("c1", "c1"), []api.PushLine{{Path: map[string]string{"right": "env", "wrong": "absent"}[guess], Delete: true}}}
		},
	} {
		// The large tree is probed, and the small one swept.
		for _, others := range []int{0, 2000} {
			c := newCluster(t)
			c.must(full("c1"), append(bulk("v", others, 1), inline("env", "right"), inline("other", "known"))...)
			right, wrong := guessing("right"), guessing("wrong")
			wrongResult, wrongMissing := c.pushWithToken(wrong.header, wrong.lines...)
			rightResult, rightMissing := c.pushWithToken(right.header, right.lines...)
			require.Equal(t, wrongResult, rightResult, name)
			require.Equal(t, wrongMissing, rightMissing, name)
			require.Len(t, c.accepts, 1, name)
		}
	}
}

func TestAPushTokenNamesWhatItHasSentAndRepeatsItsPushes(t *testing.T) {
	c := newCluster(t)
	must := func(header api.PushHeader, lines ...api.PushLine) {
		t.Helper()
		result, _ := c.pushWithToken(header, lines...)
		require.Equal(t, "ok", result)
	}
	must(full("c1"), inline("a", "1"), reference("b", "1"))
	for range 2 {
		must(change("c1", "c2"), inline("a", "1"), reference("c", "1"))
	}
	must(change("c2", "c2"))
	require.Len(t, c.accepts, 2)
}

func TestAnOversizedFilesIDNamesNoContentInItsOwnPush(t *testing.T) {
	c := newCluster(t)
	big, copied := api.PushLine{Path: "big", Oversized: true}, api.PushLine{Path: "copy", Blob: blob.Oversized([]byte("big")).String()}
	require.Equal(t, api.CodeMissingBlobs, c.push(full("c1"), big, copied))
	require.Equal(t, api.CodeMissingBlobs, c.push(full("c1"), api.PushLine{Path: "big", Blob: copied.Blob}, copied))
}

// repairingShards have every blob, and say that the store may lack it until some moment.
type repairingShards struct{ storedAt time.Time }

func (s repairingShards) Lookup(_ context.Context, _ wire.Point, ids []blob.ID, _ bool) (map[blob.ID]*wire.Found, bool) {
	found := map[blob.ID]*wire.Found{}
	for _, id := range ids {
		if id != blob.Empty {
			found[id] = &wire.Found{Unstored: time.Now().Before(s.storedAt)}
		}
	}
	return found, true
}

func TestAPushWaitsUntilTheStoreHasWhatItNames(t *testing.T) {
	const repair = 5 * time.Second
	for name, test := range map[string]struct {
		repair, waited time.Duration
		namesAbsent    bool
		want           string
	}{
		"there is no repair": {want: "ok"},
		"it ends":            {repair: repair, waited: repair, want: "ok"},
		"it goes on":         {repair: time.Hour, waited: limits.PushQueueTime, want: api.CodeRateLimited},
		"a blob is missing":  {repair: repair, namesAbsent: true, want: api.CodeMissingBlobs},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			r := New(Config{Blobs: repairingShards{began.Add(test.repair)}}).newReferences(Sender{}, wire.Point{Epoch: 1})
			for i := range lookupBatch + 1 {
				r.need(t.Context(), named{id: blob.ID{1, byte(i), byte(i >> 8)}})
			}
			if test.namesAbsent {
				r.need(t.Context(), named{id: blob.Empty})
			}
			require.Equal(t, test.want, outcome(cmp.Or(r.finish(t.Context()), r.refusal())), name)
			require.Equal(t, test.waited, time.Since(began), name)
		})
	}
}

func TestContentThatTheStoreMayLackIsAskedFor(t *testing.T) {
	cfg := newCluster(t).cfg
	cfg.Blobs = repairingShards{time.Now().Add(time.Hour)}
	missing, err := New(cfg).Missing(t.Context(), nil, []blob.ID{{1}, blob.Empty})
	require.NoError(t, err)
	require.Equal(t, []string{blob.ID{1}.String(), blob.Empty.String()}, missing)
}
