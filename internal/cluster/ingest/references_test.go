package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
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
	must(full("c2"), inline("a", "1"), reference("b", "1"), reference("c", "1"))
	require.Len(t, c.accepts, 2)
}

func TestAnOversizedFilesIDNamesNoContentInItsOwnPush(t *testing.T) {
	c := newCluster(t)
	big, copied := api.PushLine{Path: "big", Oversized: true}, api.PushLine{Path: "copy", Blob: blob.Oversized([]byte("big")).String()}
	require.Equal(t, api.CodeMissingBlobs, c.push(full("c1"), big, copied))
	require.Equal(t, api.CodeMissingBlobs, c.push(full("c1"), api.PushLine{Path: "big", Blob: copied.Blob}, copied))
}
