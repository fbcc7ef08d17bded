//go:build integration

package api_test

import (
	"fmt"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/stretchr/testify/require"
)

func TestMemoryNeverDecidesWhetherAPushIsTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--cache-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1"))
	w.create("r")
	w.push("r", numbered(30_000, "text"))
	w.pushWord()
	w.reads(true)
}

func TestEachOfAStreamOfChangesOfReadersHoldsWhenItIsAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--cache-mib", "1", "--shards", "1", "--nodes", "1", "--replicas", "1"))
	w.create("r")
	w.push("r", numbered(1000, "text"))
	w.pushWord()
	for i := range 30 {
		w.patch("r", contract.Patch{"readers": []string{"user:" + w.owner, fmt.Sprint("user:u", i)}})
	}
	w.reads(true)
	w.patch("r", contract.Patch{"readers": []string{"user:last"}})
	w.reads(false)
	require.NoError(t, errorOf(w.signIn("last").File(t.Context(), w.name("r"), "f", "")))
}
