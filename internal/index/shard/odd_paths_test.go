package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAQuotedPathMayHoldALineBreak(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"one\ntwo.txt": "a", "one two.txt": "b"})
	require.Equal(t, []string{"1:one\ntwo.txt"}, w.find("path:\"one\ntwo\"", admin))
}
